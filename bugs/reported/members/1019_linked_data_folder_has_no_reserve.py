"""Each node's `data` is a link to a disk of 400 MiB, and tuples are written until they are refused.
Right: that happens at the disk's reserve of 100 MiB (G90), and the tuples can then be taken out (G91).
CONTROL=1 has the whole folder on that disk."""

from lib import *
import base64

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NS": "1"}
    )
CONTROL = bool(os.environ.get("CONTROL"))
disks = {i: Path(tempfile.mkdtemp(dir=os.environ.get("STRESS_DIR"))) for i in range(3)}
for path in disks.values():
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs", path], check=True)


def free():
    return min(shutil.disk_usage(d).free for d in disks.values()) >> 20


with Cluster(
    "--log-size", "4MiB", "--memory", "256MiB", shards=4, dirs=disks if CONTROL else None
) as c:
    for i in [] if CONTROL else disks:
        c.kill(i, signal.SIGTERM)
        shutil.move(c.folder(i) / "data", disks[i] / "data")
        (c.folder(i) / "data").symlink_to(disks[i] / "data")
        c.start(i)
        assert c.ready(), c.log(i)
    h = c.http(0, 40)
    for n in range(1000):
        status, reply = h.post(
            "out",
            tuple=[f"r{n % 16}", {"bytes": base64.b64encode(os.urandom(1 << 19)).decode()}],
            timeout_ms=15000,
        )
        if status != 200:
            break
        if free() < 200:
            time.sleep(0.05)  # At most 10 MiB a second, so that the nodes can notice.
    time.sleep(3)
    left = free()
    say(f"after {n // 2} MiB:", status, reply)
    taken, _ = h.post("inp", pattern=["r0", {"any": "bytes"}], timeout_ms=15000)
    emptied = c.cli("space", "empty", "default", "--yes", "--timeout", "15s")
    say("space empty:", emptied.returncode, emptied.stderr.strip(), "; nodes alive:", c.alive())
    verdict(
        left >= 60 and taken == 200,
        f"writes ended with {status} when {left} MiB were free, of a reserve of 100; a take then got {taken}",
    )
