"""Needs root (three tmpfs in its own mount namespace). One bag fills a little over half of each disk, well short of the reserve. Again and again, a node is stopped while
workers write and take more, and is started again. Right: no write is refused while it catches up. CONTROL=1 fills only a quarter of each disk."""

from lib import *

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NS": "1"}
    )
MIB, base = (
    350 if os.environ.get("CONTROL") else 740,
    Path(tempfile.mkdtemp(dir=os.environ.get("STRESS_DIR"))),
)
for i in range(3):
    (base / str(i)).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1400m", "t", base / str(i)], check=True)
free = lambda: [shutil.disk_usage(base / str(i)).free >> 20 for i in range(3)]


def write_mib(h):
    h.must("out", tuples=[["result", k, os.urandom(512).hex()] for k in range(1000)])


try:
    with Cluster(
        "--memory", "1GiB", shards=4, dirs={i: base / str(i) / "d" for i in range(3)}
    ) as c:
        last, refused, rounds = time.time() + 240, [], 0
        for _ in range(MIB):
            write_mib(c.http(0, 30))
        while time.time() < last and not refused:
            rounds += 1
            away = (rounds + 1) % 3
            h = c.http(away + 1, 30)
            c.kill(away, signal.SIGTERM)
            for _ in range(300):
                write_mib(h)
                h.must("in", pattern=["result", INT, STRING], max=1000)
                time.sleep(0.02)
            before = least = free()
            c.start(away)
            end = time.time() + 8
            while time.time() < end:
                status, answer = h.post("out", tuple=["result", 0, "x"], timeout_ms=3000)
                least = [*map(min, least, free())]
                time.sleep(0.02)
                if status != 200:
                    refused.append((status, answer))
            say("node", away, "returned with free MiB", before, "and the least was", least)
        verdict(
            not refused,
            f"in {rounds} returns of a node, {len(refused)} outs failed {refused[:1]}; free MiB of 1,400 before the last {before}, and at least {least}",
        )
finally:
    for i in range(3):
        subprocess.run(["umount", "-l", base / str(i)])
    shutil.rmtree(base, ignore_errors=True)
