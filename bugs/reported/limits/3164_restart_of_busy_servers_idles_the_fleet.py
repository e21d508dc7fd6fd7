"""A million slots with jobs of 10 s run on four servers of four cores, which are restarted in turn just after the boot.
No slot should idle for a second. It needs 32 cores and about 40 GB. With CONTROL=1 no server is restarted."""

from _limits import *

SLOTS, SECONDS = 1_000_000, 90
cores = sorted(os.sched_getaffinity(0))
assert len(cores) >= 32, "this case needs 32 cores"

with Cluster(
    "--memory",
    "8GiB",
    nodes=4,
    wrap=lambda i: ["taskset", "-c", ",".join(map(str, cores[4 * i : 4 * i + 4]))],
) as c:
    os.sched_setaffinity(0, cores[16:])
    flags = (
        f"--tls=false --slots {SLOTS} --job-length 10s --warm-up 25s --duration {SECONDS}s --json"
    )
    fleet = c.spawn(
        "bench",
        "fleet",
        "--addr",
        ",".join(c.addrs),
        *flags.split(),
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    next(line for line in fleet.stderr if line.startswith("second 0"))
    time.sleep(25)
    for i in [] if CONTROL else range(4):
        c.kill(i, signal.SIGTERM)
        c.start(i)
        assert c.ready(120)
    output, log = fleet.communicate()
    report = json.loads(output.splitlines()[-1])
    assert report["verified"], log[-2000:]
    idle = report["idle_percent"] / 100 * (SECONDS - 25)
    verdict(idle < 1, f"a slot idled for {idle:.1f} s")
