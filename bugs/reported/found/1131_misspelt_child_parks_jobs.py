"""C39: a child that misspells a key in every answer makes its worker hand its jobs back and exit. CONTROL=1 spells it right."""

from common import *

N, SLOTS = int(os.environ.get("N", 2)), os.environ.get("SLOTS", "4")
with Cluster(nodes=1, shards=2) as c:
    add(c, N)
    t = time.time()
    w = work(
        c,
        "--persistent",
        "-j",
        SLOTS,
        "--until-done",
        "--",
        script(
            c,
            """echo '{"type":"ready","version":1}' >&3
while read -r job <&3; do echo '{"type":"done","n":'$((++n))',"%s":[["result",1]]}' >&3; done"""
            % ("outs" if CONTROL else "out"),
        ),
    )
    try:
        code = w.wait(70)
    except subprocess.TimeoutExpired:
        code = None
    jobs = count(c, JOBS)
    say(said(c)[-300:])
verdict(
    code is not None and jobs["parked"] == 0,
    f"exit {code} after {time.time() - t:.0f} s, jobs {jobs}",
)
