"""Needs root (three tmpfs in its own mount namespace). Small results are stored until `disk_full`. The user then only READS, by two later fields.
The reads should not use up the reserve that takes need."""

from lib import *

if not os.environ.get("IN_NS"):
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NS": "1"}
    )
base = Path(tempfile.mkdtemp(dir=os.environ.get("STRESS_DIR")))
SIZE = os.environ.get("SIZE", "1200m")
for i in range(3):
    (base / str(i)).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={SIZE}", "t", base / str(i)], check=True)
free = lambda: [shutil.disk_usage(base / str(i)).free >> 20 for i in range(3)]
try:
    with Cluster(dirs={i: base / str(i) / "d" for i in range(3)}) as c:
        import random

        stored = []

        def fill(i):
            h, refused = c.http(i, 20), 0
            bodies = [
                json.dumps(
                    {
                        "tuples": [
                            ["result", random.getrandbits(31), random.getrandbits(31)]
                            for _ in range(100_000)
                        ]
                    }
                ).encode()
                for _ in range(4)
            ]
            while refused < 3:
                if h.call("POST", "/v1/spaces/default/out", bodies[len(stored) % 4])[0] == 200:
                    stored.append(100_000)
                else:
                    refused += 1
                    time.sleep(1)

        threads(3, fill)
        h = c.http(0, 40)
        P = ["result", INT, INT]
        say(sum(stored), "stored; free MiB", free(), "take:", h.post("inp", pattern=P)[0])
        for p in (["result", -1, INT], ["result", INT, -1]):
            t = time.time()
            say("rdp", p, h.post("rdp", pattern=p), f"{time.time() - t:.1f} s", free())
        least, end, takes = min(free()), time.time() + 45, []
        while time.time() < end:
            for p in (["result", -len(takes), INT], ["result", INT, -len(takes)]):
                h.post("rdp", pattern=p, timeout_ms=10000)
            t = time.time()
            s = h.post("inp", pattern=P, timeout_ms=10000)[0]
            takes.append((round(time.time() - t, 1), s))
            least = min(least, *free())
            time.sleep(0.2)
        say(
            len(takes),
            "takes between more reads; slowest",
            max(takes),
            "failed",
            sum(s != 200 for _, s in takes),
            free(),
        )
        r = c.cli("cancel", '("result", ?int, ?int)', "--timeout", "15s")
        say("cancel:", r.returncode, r.stdout.strip(), r.stderr.strip(), f"{r.took:.0f} s", free())
        end = time.time() + 30
        while (s := h.post("out", tuple=["x"], timeout_ms=3000)[0]) != 200 and time.time() < end:
            time.sleep(1)
        full = sum(c.log(i).count("no space left") > 0 for i in range(3))
        verdict(
            r.returncode == 0 and s == 200 and not full,
            f"after two reads {least} MiB was free at least, {full} nodes logged ENOSPC, alive {c.alive()}; `cancel` exit {r.returncode}; a last out got {s}; free MiB {free()}",
        )
finally:
    for i in range(3):
        subprocess.run(["umount", "-l", base / str(i)])
    shutil.rmtree(base, ignore_errors=True)
