"""`wait` gives a stage 30 s to get its first job (C23). Here the space has finished 1,100 jobs that begin with an ID, and the jobs
come 4 s after the waits start. CONTROL=1 leaves those out."""

from placed import *

with Cluster(nodes=1, shards=1) as c:
    h = c.http()
    h.must("out", tuples=[["score", 0]])
    assert c.cli("work", '("score", ?int)', "--until-done", "--", "true").returncode == 0
    if not CONTROL:
        h.must("out", tuples=[[f"reply-{n}", "ok"] for n in range(1100)])
        for n in range(1100):
            h.must("finish", claim=h.must("claim", pattern=[f"reply-{n}", STRING])["claim"])
    commands = {
        "wait": ["wait", '("dock", ?int)'],
        "wait --after": ["wait", '("score", ?int)', "--after", '("dock", ?int)'],
        "work --after": [
            "work",
            '("score", ?int)',
            "--until-done",
            "--after",
            '("dock", ?int)',
            "--",
            "true",
        ],
    }
    waits = {name: c.spawn(*args) for name, args in commands.items()}
    time.sleep(4)
    early = {name: p.returncode for name, p in waits.items() if p.poll() is not None}
    h.must("out", tuples=[["dock", n] for n in range(5)])
    c.cli("work", '("dock", ?int)', "--until-done", "--", "sh", "-c", r'echo "(\"score\", $1)"')
    codes = [p.wait(60) for p in waits.values()]
    left = h.must("count", pattern=["score", INT])["waiting"]
    verdict(
        not early and not left,
        f"ended before the first job: {early}; codes {codes}; {left} jobs of the second stage never ran",
    )
