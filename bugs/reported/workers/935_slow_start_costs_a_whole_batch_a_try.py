"""A batch that crashes is run again in halves, and "only a job that fails alone loses a try" (C14). The child here takes 22 s to load its
model, and the first of 16 jobs crashes it until that job has lost a try. The worker has --time-limit 1s, and --lease 1s to keep the case short. None of the
15 good jobs may lose a try. With CONTROL=1 there is no time limit."""

from common import *

CHILD = """
import json, os, time
source, sink = open(3, "rb", closefd=False), open(3, "w", closefd=False)
def send(**message): print(json.dumps(message), file=sink, flush=True)
time.sleep(22)
send(type="ready", version=1, batch=True)
for line in source:
    batch = json.loads(line)
    jobs = [json.loads(source.readline()) for _ in range(batch["count"])]
    if any(job["tuple"][1] == 0 and job["failures"] == 0 for job in jobs): os._exit(1)
    send(type="rows", n=batch["n"], outs=[["result", job["tuple"][1], job["failures"]] for job in jobs])
    send(type="done", n=batch["n"])
"""
with Cluster(shards=4) as c:
    out(c, [["job", i] for i in range(16)])
    r = c.cli(
        "work",
        '("job", ?int)',
        "--persistent",
        "--batch",
        16,
        "--lease",
        "1s",
        *([] if CONTROL else ["--time-limit", "1s"]),
        "--until-done",
        "--",
        sys.executable,
        write(c, "child.py", CHILD),
        timeout=330,
    )
    print(r.stdout, r.stderr[-300:])
    charged = counts(c, '("result", ?int>0, ?int>0)')["waiting"]
verdict(r.returncode == 0 and charged == 0, f"{charged} of the 15 good jobs lost a try")
