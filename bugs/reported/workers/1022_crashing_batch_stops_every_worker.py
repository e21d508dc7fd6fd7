"""A batch that crashes "is run again in halves", and "only a job that fails alone loses a try" (C14, C41). The child here is as plain as
can be: it reads each job of its batch and scores it. One of 1,000 jobs makes it crash. Each worker must get through the campaign, with 999
results and one parked job. With CONTROL=1 the child reads all the jobs of a batch before it scores the first."""

from common import *

CHILD = """
import json, os, sys
source, sink = open(3, "rb", closefd=False), open(3, "w", closefd=False)
def send(**message): print(json.dumps(message), file=sink, flush=True)
def score(job):
    if job[2] == "bad": os.kill(os.getpid(), 9)  # as a native library or the lack of memory would
    return ["result", job[1]]
send(type="ready", version=1, batch=True)
for line in source:
    batch = json.loads(line)
    jobs = (json.loads(source.readline())["tuple"] for _ in range(batch["count"]))
    if sys.argv[1] == "True": jobs = list(jobs)
    send(type="rows", n=batch["n"], outs=[score(job) for job in jobs])
    send(type="done", n=batch["n"])
"""
JOBS = '("job", ?int, ?string)'
with Cluster(shards=4) as c:
    out(c, [["job", i, "bad" if i == 20 else "CCO"] for i in range(1000)])
    exits = []
    while len(exits) < 6 and 5 not in exits:
        r = c.cli(
            "work",
            JOBS,
            "--persistent",
            "--batch",
            256,
            "--until-done",
            "--",
            sys.executable,
            write(c, "child.py", CHILD),
            CONTROL,
            timeout=60,
        )
        exits.append(r.returncode)
        say("exit", r.returncode, r.stdout.strip(), r.stderr.strip()[-200:])
    results, left = counts(c, '("result", ?int)')["waiting"], counts(c, JOBS)
verdict(
    exits == [5] and results == 999,
    f"workers exited with {exits}; {results} of 999 results, {left['waiting']} jobs wait, {left['parked']} parked",
)
