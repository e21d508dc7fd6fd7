"""`space.table` follows the rules of `export`: it has every tuple that stays, or it fails (C90, C93). This program ignores SIGCHLD, as servers
do that fork without waiting. One int beyond 2^53 beside the floats makes the export fail. CONTROL=1 leaves SIGCHLD alone."""

from common import *

PROGRAM = """
import os, signal, shardline
if os.environ.get("CONTROL") != "1": signal.signal(signal.SIGCHLD, signal.SIG_IGN)
space = shardline.connect()
space.out_many([("score", n, n + 0.5) for n in range(1000)] + [("score", n, n) for n in range(999)] + [("score", 999, 2**60 + 1)])
try: print(space.table("score", int, float).num_rows)
except shardline.ShardlineError: print("refused")
"""
with Cluster(shards=4) as c:
    got = subprocess.run(
        [PYTHON, write(c, "program.py", PROGRAM)],
        env=c.env,
        stdout=subprocess.PIPE,
        text=True,
        timeout=60,
        check=True,
    ).stdout.strip()
verdict(
    got in ("refused", "2000"),
    "the table was refused"
    if got == "refused"
    else f"the table has {got} of 2000 rows, and nothing was raised",
)
