"""A named sweep has ten calls, of which the first still runs and nine are done. A colleague with a read-only token asks for its
futures. That must give ten, or raise. CONTROL=1 gives the colleague a read-write token."""

from userprog import *
from tlslib import *

OWNER = """
import concurrent.futures, time, shardline

with shardline.connect() as space:
    executor = space.executor("sweep", processes=2)
    futures = [executor.submit(time.sleep, 0 if n else 300) for n in range(10)]
    concurrent.futures.wait(futures[1:])
print(0)
"""
COLLEAGUE = """
import json, sys, shardline

with shardline.connect(credentials=sys.argv[1]) as space:
    try: print(len(space.executor("sweep").futures()))
    except Exception as error: print(json.dumps(repr(error)))
"""
with TlsCluster(shards=4) as c:
    run(c, OWNER)
    got = run(
        c,
        COLLEAGUE,
        c.token("guest", "--role", "read-write" if CONTROL else "read-only", "--space", "default"),
    )
verdict(got == 10 or isinstance(got, str), f"futures() of a sweep with 10 calls gave {got}")
