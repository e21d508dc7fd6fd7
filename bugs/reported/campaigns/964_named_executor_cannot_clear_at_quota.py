"""A named executor's outcomes take its space a quarter over the quota, so its other calls wait. `cancel` and `clear` must still work,
since they free the room. CONTROL=1 lifts the quota first."""

from userlib import *

with Cluster(nodes=1, shards=4) as c:
    cancel, clear = program(
        c,
        """
import json, os, time, shardline

def ending(call):
    try: return f"returned {call()}"
    except shardline.ShardlineError as error: return "raised " + type(error).__name__

with shardline.connect() as space:
    space.set_space("default", max_bytes=1_000_000); time.sleep(1)
    executor = space.executor("poses", processes=1)
    executor.map(lambda n: time.sleep(0.2) or bytes(100_000), range(200))
    for _ in range(200):
        if space.usage()["default"].bytes > 1_250_000: break
        time.sleep(0.2)
    if os.environ.get("CONTROL"): space.set_space("default", max_bytes=10**9)
    time.sleep(3)
    print(json.dumps([ending(executor.futures()[-1].cancel), ending(executor.clear)]))
""",
    )
verdict(
    (cancel, clear) == ("returned True", "returned None"), f"cancel {cancel}, and clear {clear}"
)
