"""A script that signals its own group through another program runs once. CONTROL=1 uses the shell's own `kill`."""

from lib import *

with Cluster(nodes=1, shards=2) as c:
    c.http().must("out", tuples=[["job", n] for n in range(1000)])
    kill = "kill 0" if os.environ.get("CONTROL") else "/bin/kill 0"
    script = f"trap '' TERM; echo >> {c.dir}/runs; {kill}"
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    flags = "--until-done", "--jobs", 16, "--ahead"
    c.spawn("work", '("job", ?int)', *flags, "--", "sh", "-c", script).wait(120)
    runs = len((c.dir / "runs").read_text())
verdict(runs == 1000, f"1,000 jobs ran {runs} times")
