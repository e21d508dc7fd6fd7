"""Ten recorded jobs run as one batch, and are still running at the end of the grace. Each must have a record of that try.
CONTROL=1 runs them in ten processes, without a batch."""

from userlib import *

with Cluster(nodes=1, shards=4) as c:
    endings = program(
        c,
        """
import json, os, threading, time, shardline

def dock(given):
    for job in [given] if os.environ.get("CONTROL") else given: space.out("started", job.tuple[1])
    time.sleep(60)

def give_notice():
    for _ in range(10): space.take("started", int, timeout=40)
    notice.set()

space, notice = shardline.connect(), threading.Event()
space.out_many(("job", n) for n in range(10))
threading.Thread(target=give_notice).start()
space.work(dock, "job", int, record=True, stop_event=notice, grace=0.5, **{"processes" if os.environ.get("CONTROL") else "batch": 10})
print(json.dumps([each.ending for each in space.history("job", int)]))
""",
    )
verdict(endings == ["released"] * 10, f"10 jobs were cut short, and {len(endings)} have a record")
