"""One script submits twelve calls that crash their process, one after another. Each must raise `Crashed`, and a sound call of
another executor must then still be served. CONTROL=1 submits three."""

from userlib import *

with Cluster(nodes=1, shards=4) as c:
    worker = start(c, "-m", "shardline.worker", stderr=subprocess.DEVNULL)
    endings, sound = program(
        c,
        """
import json, os, resource, shardline

def crash():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    os.abort()

def ending(future):
    try: return repr(future.result(25))
    except shardline.Crashed: return "Crashed"
    except Exception as error: return type(error).__name__

with shardline.connect() as space:
    mine, theirs, endings = space.executor(), space.executor(), []
    while len(endings) < (3 if os.environ.get("CONTROL") else 12) and set(endings) <= {"Crashed"}:
        endings.append(ending(mine.submit(crash)))
    print(json.dumps([endings, ending(theirs.submit(abs, -1))]))
""",
        timeout=340,
    )
    code = worker.poll()
verdict(
    set(endings) == {"Crashed"} and sound == "1",
    f"{endings.count('Crashed')} of {len(endings)} calls raised Crashed; the sound call gave {sound}; the worker "
    + ("runs" if code is None else f"exited with {code}"),
)
