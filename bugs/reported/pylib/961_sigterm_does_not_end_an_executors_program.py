"""A program's named executor has finished one call with a large argument. The cluster goes down, and the program gets SIGTERM. It
must die. CONTROL=1 gives the call a small argument."""

from userprog import *

PROGRAM = """
import sys, time, shardline

with shardline.connect() as space:
    executor = space.executor("sweep")
    print(executor.submit(len, bytes(int(sys.argv[1]))).result())
    print("done")
    time.sleep(300)
"""
with Cluster(nodes=1, shards=4) as c:
    c.others.append(
        subprocess.Popen(
            [PYTHON, "-m", "shardline.worker"],
            env={**c.env, "SHARDLINE_CACHE": str(c.dir / "cache")},
            stderr=subprocess.DEVNULL,
        )
    )
    p = start(c, PROGRAM, 100 if CONTROL else 100_000)
    await_line(p, "done")
    c.kill(0)
    time.sleep(0.5)
    began = time.time()
    p.terminate()
    died = ends(p, 40)
verdict(
    died,
    f"{time.time() - began:.1f} s after SIGTERM, the program {'had died' if died else 'was still running'}",
)
