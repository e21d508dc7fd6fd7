"""With --second-copies, short jobs of 1 s are followed by one of 500 s, which a healthy worker runs. A second worker has done short jobs, but lacks the memory for the long one.
Expected: a copy can only help, so the job ends after 500 s.
What happened: the failed copies end the healthy run, and it starts over. CONTROL=1 leaves out --second-copies."""

from _jobs import *

FLAGS = [] if os.environ.get("CONTROL") else ["--second-copies"]
with Cluster(nodes=1) as c:
    job = script(
        c,
        r"""
(($2 == 999)) || { sleep 1; exit 0; }
echo "$WORKER:$SHARDLINE_FAILURES@$(date +%T)" >> "$D/starts"
if [ "$WORKER" = small ]; then echo "out of memory" >&2; exit 1; fi
sleep 500
echo '("result", 999)'
""",
    )
    out(c, [999])
    worker(c, "healthy", *FLAGS, "--", job)
    assert until(lambda: lines(c, "starts"), 30)
    began = time.time()
    out(c, range(12))
    worker(c, "small", "-j", 4, *FLAGS, "--", job)
    code = c.cli("wait", JOBS, "--timeout", "620s", timeout=640).returncode
    took, starts, left = time.time() - began, lines(c, "starts"), counts(c)
    say(starts, lines(c, "healthy.log"))
verdict(
    code == 0 and took < 530,
    f"`wait` exited with {code} after {took:.0f} s; the healthy worker started the job {sum(s.startswith('healthy') for s in starts)} times; {left}",
)
