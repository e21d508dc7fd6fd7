"""On two workers of one process each, a call waits for another call that raises. The third such call takes no
longer than the first. With CONTROL=1 each worker has two processes."""

from common import *

PROGRAM = """
import json, time, shardline
space = shardline.connect()
def outer(text):
    with space.executor() as inner:
        return inner.submit(int, text).result()
def seconds(text):
    began = time.monotonic()
    executor.submit(outer, text).exception()
    return round(time.monotonic() - began)
with space.executor() as executor:
    list(executor.map(time.sleep, [0.5] * 10))
    print(json.dumps([seconds("no number") for _ in range(3)]))
"""
with Cluster(nodes=1, shards=2) as c:
    worker = [sys.executable, "-m", "shardline.worker", "--processes", "2" if CONTROL else "1"]
    c.others += [subprocess.Popen(worker, env=c.env) for _ in range(2)]
    took = json.loads(start(c, PROGRAM).communicate(timeout=600)[0])
verdict(took[-1] <= took[0] + 10, f"the calls took {took} s")
