"""A program keeps up with a slow feeder, writes its state by ordinary calls, and appends to a log that earlier jobs have filled (2>> dock.log).
It dies once. Expected: it resumes, since "a program that reads a pipe is no filter if it writes its state itself".
What happened: the log's position, which is its whole size, is taken from what the program has written. CONTROL=1 starts with an empty log."""

from _jobs import *

with Cluster(nodes=1) as c:
    (c.dir / "dock.log").write_text(
        "" if os.environ.get("CONTROL") else "an earlier job's line\n" * 1000
    )
    dock = script(
        c,
        r"""
if [ "$SHARDLINE_FAILURES" != 0 ]; then [ -s state ] && printf 'result\t1\n' || printf 'result\t0\n'; cat > /dev/null; exit; fi
while read -r line; do
    echo "docking $line" >&2; echo "$line" > state
    if ((line == 7)); then kill -9 $PPID $$; fi
done
""",
        "dock.sh",
    )
    job = script(c, f'for n in {{1..8}}; do echo $n; sleep 1.5; done | {dock} 2>> "$D/dock.log"\n')
    out(c, [1])
    r = c.cli(
        "work", JOBS, "--until-done", "--signal-grace", "0", "--state-file", "state", "--", job
    )
    assert counts(c, '("result", ?int)')["waiting"] == 1, r.stderr
    has_resumed = counts(c, '("result", 1)')["waiting"] == 1
verdict(has_resumed, f"the second run {'resumed' if has_resumed else 'started over'}")
