"""A client is connected while its space is emptied. A watch that it begins afterwards, with no cursor, must give the tuple that has
since been written. CONTROL=1 makes a `count` first, which refreshes the client's ID of the space."""

from userprog import *

PROGRAM = """
import json, sys, shardline

space = shardline.connect()
print("connected"); input()
if sys.argv[1] == "count":
    space.count("result", int)
try: print(json.dumps(next(space.watch("result", int, timeout=10))))
except shardline.ShardlineError as error: print(json.dumps(repr(error)))
"""
with Cluster(nodes=1, shards=4) as c:
    p = start(c, PROGRAM, "count" if CONTROL else "none")
    await_line(p, "connected")
    assert c.cli("space", "empty", "default", "--yes").returncode == 0
    c.http().must("out", tuple=["result", 1])
    time.sleep(2)
    go(p)
    assert ends(p, 30)
    got = json.loads(p.lines()[-1])
verdict(got == ["result", 1], f"a new watch gave {got}")
