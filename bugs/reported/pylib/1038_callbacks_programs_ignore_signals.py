"""`on_finish` starts a program, which is later sent SIGTERM. That must end it. CONTROL=1 starts it after `work` has returned."""

from userprog import *

PROGRAM = """
import json, subprocess, sys, time, shardline

space, started = shardline.connect(), []
upload = lambda finish: started.append(subprocess.Popen(["sleep", "60"]))
space.out("job", 1)
space.work(lambda job: job.out("result", 1), "job", int, until_done=True, on_finish=upload if sys.argv[1] == "callback" else None)
if not started: upload(None)
time.sleep(0.5); started[0].terminate(); time.sleep(3)
print(json.dumps(started[0].poll())); started[0].kill()
"""
with Cluster(nodes=1, shards=4) as c:
    status = run(c, PROGRAM, "main" if CONTROL else "callback")
verdict(
    status is not None,
    f"3 s after SIGTERM, the program {'was still running' if status is None else 'had ended'}",
)
