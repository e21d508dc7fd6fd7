"""A job's parameters come with its claim, and a busy node's delay does not age them, "or each job would add a read to that node's load" (loop/reads.go).
Here three nodes share one core, and 400,000 slots with jobs of 2 s overload them. Their parameters never change. After the boot, workers may send at
most one `rd` for four finished jobs. It needs four cores and about 10 GB. With CONTROL=1 there are 10,000 slots."""

from _limits import *

SLOTS = 10_000 if CONTROL else 400_000
cores = sorted(os.sched_getaffinity(0))


def counts(c):
    """The rds so far, and about the finished jobs, each of which stores 22 results."""
    text = "".join(c.http(i, 60).call("GET", "/metrics")[1] for i in c.procs)
    add = lambda name: sum(map(float, re.findall(rf"^shardline_{name} (\S+)", text, re.M)))
    return add('request_duration_seconds_count{op="rd"}'), add("inserts_total") / 22


with Cluster("--memory", "3GiB", wrap=lambda i: ["taskset", "-c", cores[0]]) as c:
    os.sched_setaffinity(0, cores[1:])
    fleet = c.spawn(
        "bench",
        "fleet",
        "--addr",
        ",".join(c.addrs),
        "--tls=false",
        "--slots",
        SLOTS,
        "--job-length",
        "2s",
        "--longest-job",
        "10s",
        "--duration",
        "5m",
        "--stock",
        2_000_000,
        "--processes",
        4,
        stderr=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        text=True,
        start_new_session=True,
    )
    try:
        next(line for line in fleet.stderr if line.startswith("second 0"))
        time.sleep(20)
        began, before = time.time(), counts(c)
        time.sleep(25)
        after = counts(c)
        reads, jobs, took = after[0] - before[0], after[1] - before[1], time.time() - began
    finally:
        os.killpg(fleet.pid, signal.SIGKILL)
    assert jobs > 0
    verdict(
        reads <= jobs / 4,
        f"{SLOTS} slots finished {jobs / took:.0f} jobs a second, and sent {reads / jobs:.2f} rds for each",
    )
