"""Two nodes keep data/log on a disk of its own, and the third is down while tuples fill their data disks.
Right: new tuples are refused once a data disk is down to its reserve (G90), here 100 of 400 MiB.
CONTROL=1 leaves the third node up, so that no snapshots are kept for it."""

from lib import *
import base64

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NS": "1"}
    )
CONTROL, DISK = bool(os.environ.get("CONTROL")), int(os.environ.get("DISK_MIB", 400))
RESERVE = min(256, DISK // 4)


def disk(mib):
    path = Path(tempfile.mkdtemp(dir=os.environ.get("STRESS_DIR")))
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "tmpfs", path], check=True
    )
    return path


data, logs = {i: disk(DISK) for i in (0, 1)}, {i: disk(4 * DISK) / "log" for i in (0, 1)}


def free():
    return min(shutil.disk_usage(d).free for d in data.values()) >> 20


def kept():
    return (
        int(
            subprocess.run(
                f"cat {logs[0]}/*.snapshot 2>/dev/null | wc -c", shell=True, capture_output=True
            ).stdout
        )
        >> 20
    )


with Cluster("--log-size", "4MiB", "--memory", "256MiB", shards=4, dirs=data) as c:
    for i in logs:
        c.kill(i, signal.SIGTERM)
        shutil.move(c.folder(i) / "data/log", logs[i])
        (c.folder(i) / "data/log").symlink_to(logs[i])
        c.start(i)
        assert c.ready(), c.log(i)
    if not CONTROL:
        c.kill(2, signal.SIGTERM)
    h, longest, least, end = c.http(0, 40), 0, DISK, time.time() + 100
    for n in range(4 * DISK):
        before, began = free(), time.time()
        status, reply = h.post(
            "out", tuple=[f"r{n % 16}", {"bytes": base64.b64encode(os.urandom(1 << 19)).decode()}]
        )
        longest = max(longest, time.time() - began)
        if n % 100 == 0:
            say(
                f"{n // 2} MiB stored, {before} MiB free, {kept()} MiB of snapshots on the log's disk"
            )
        if status != 200 or time.time() > end:
            break
        if before < 2 * RESERVE:
            time.sleep(0.05)  # At most 10 MiB a second, so that the node can notice.
    time.sleep(3)
    left = free()
    say("the last out:", status, reply)
    status, reply = h.post("inp", pattern=["r0", ANY], id="take-1", timeout_ms=20000)
    say("a named take:", status, str(reply)[:200] if status != 200 else "")
    verdict(
        left >= RESERVE * 0.6 and status == 200,
        f"writes went on until {left} MiB were free, of a reserve of {RESERVE}; the longest took {longest:.1f} s; a named take then got {status}",
    )
