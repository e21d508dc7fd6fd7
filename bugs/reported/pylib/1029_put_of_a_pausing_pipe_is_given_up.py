"""`space.put` reads a named pipe whose writer computes for 45 s between two parts of its output. The value must be stored.
CONTROL=1 gives the same pipe to `shardline value put`."""

from userprog import *

PROGRAM = """
import json, shardline

try: print(json.dumps(shardline.connect().put("pipe")))
except shardline.ShardlineError as error: print(json.dumps(repr(error)))
"""
with Cluster(nodes=1, shards=4) as c:
    os.mkfifo(c.dir / "pipe")

    def write():
        with open(c.dir / "pipe", "wb", buffering=0) as pipe:
            pipe.write(os.urandom(3_000_000))
            time.sleep(45)
            pipe.write(b"END")

    threading.Thread(target=write, daemon=True).start()
    answer = c.cli("value", "put", c.dir / "pipe").stdout if CONTROL else run(c, PROGRAM)
verdict(answer.startswith("value-"), f"put gave {answer.strip()}")
