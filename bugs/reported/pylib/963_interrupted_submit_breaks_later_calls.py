"""In a notebook, a named executor's `submit` is interrupted while it uploads a large argument. The user calls `clear` and submits
again, with the same large model. The new calls must give their results. CONTROL=1 lets that `submit` end."""

from userprog import *

PROGRAM = """
import json, os, shardline

model = os.urandom(100_000)
def score(model, data):
    return len(model) + len(data)

with shardline.connect() as space:
    executor = space.executor("sweep", processes=1)
    executor.submit(score, model, b"").result()
    print("ready"); input()
    try: executor.submit(score, model, os.urandom(1_000_000))
    except KeyboardInterrupt: pass  # A notebook goes on to its next cell.
    executor.clear()
    futures = [executor.submit(score, model, bytes(n)) for n in range(5)]
    print(json.dumps([repr(future.exception() or future.result()) for future in futures]))
"""
with Cluster(nodes=1, shards=4) as c:
    p = start(c, PROGRAM)
    await_line(p, "ready")
    c.kill(0, signal.SIGSTOP)
    go(p)
    time.sleep(1)  # The pause only makes sure that the upload is under way.
    if not CONTROL:
        p.send_signal(signal.SIGINT)
    time.sleep(0.3)
    c.kill(0, signal.SIGCONT)
    assert ends(p, 60) and p.returncode == 0, p.errors()
    got = json.loads(p.lines()[-1])
right = sum(each == str(100_000 + n) for n, each in enumerate(got))
verdict(right == 5, f"{right} of 5 new calls gave their result; the first gave {got[0]}")
