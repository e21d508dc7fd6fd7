"""Under joblib's backend, a call that is not among the first few is refused: its array does not fit the quota, or it holds something
that cannot be copied. `Parallel` must end, with its results or with that error. CONTROL=1 has no quota and no such argument."""

# needs: joblib numpy
from userlib import *

PARALLEL = """
import json, os, sys, threading, time, joblib, numpy, shardline

space, control = shardline.connect(), os.environ.get("CONTROL")
if sys.argv[1] == "quota":
    if not control: space.set_space("default", max_bytes=5_000_000); time.sleep(1)
    calls = (joblib.delayed(numpy.sum)(numpy.full(20_000, n)) for n in range(400))  # 160 kB each
else:
    calls = (joblib.delayed(str)(threading.Event() if n == 200 and not control else n) for n in range(400))
with space.executor(processes=1), joblib.parallel_config("shardline"):
    try: ending = f"gave {len(joblib.Parallel(n_jobs=2)(calls))} results"
    except shardline.Refused as error: ending = "raised " + type(error).__name__
print(json.dumps(ending))
"""
with Cluster(nodes=1, shards=4) as c:
    endings = {
        kind: program(c, PARALLEL, kind, timeout=40) or "never ended"
        for kind in ("argument", "quota")
    }
verdict(
    all(e == "gave 400 results" or e.startswith("raised") for e in endings.values()),
    f"Parallel: {endings}",
)
