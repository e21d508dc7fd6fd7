"""With --second-copies and a checkpoint that is written in place, a job stalls on a sick machine. Its copy runs the last phase, of 30 s, on a healthy one.
20 s into that, the stalled run crashes. Expected: "if the first run ends without a result, the copy takes its place", and ends 10 s later.
What happened: the "take back" of 2461 is a save of the first run. It ends the healthy copy, and the job starts again from the checkpoint before.
CONTROL=1 writes the checkpoints by a rename."""

from _jobs import *

WRITE = "echo $step > tmp; mv tmp state" if os.environ.get("CONTROL") else "echo $step > state"
FLAGS = ["--second-copies", "--state-file", "state"]
with Cluster(nodes=1) as c:
    job = script(
        c,
        rf"""
(($2 == 999)) || {{ sleep 25; exit 0; }}
step=0
if [ -s state ]; then read -r step < state; fi
echo "$WORKER:$step" >> "$D/starts"
while ((++step <= 2)); do {WRITE}; sleep 3; done
if [ "$WORKER" = sick ]; then until [ -e "$D/crash" ]; do sleep 0.1; done; exit 1; fi
sleep 30
""",
    )
    out(c, [999])
    worker(c, "sick", *FLAGS, "--limit", 1, "--", job)
    assert until(lambda: lines(c, "starts"), 30)
    out(c, range(8))
    worker(c, "healthy", "-j", 8, *FLAGS, "--", job)
    assert until(lambda: len(lines(c, "starts")) == 2, 120)
    began = time.time()
    time.sleep(20)
    (c.dir / "crash").touch()
    assert c.cli("wait", JOBS).returncode == 0
    took, starts = time.time() - began, lines(c, "starts")
verdict(
    starts == ["sick:0", "healthy:2"],
    f"the job ended {took:.0f} s after its copy of 30 s began; its runs began after steps {starts}",
)
