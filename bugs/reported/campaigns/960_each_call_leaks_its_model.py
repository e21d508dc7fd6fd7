"""A submitted function uses a model of 4 MB whose class has `__del__`, as LightGBM's Booster does. The worker's process must not grow
by a model for each call. CONTROL=1 takes `__del__` away."""

from userlib import *

with Cluster(nodes=1, shards=4) as c:
    first, last = program(
        c,
        """
import json, os, shardline

class Model:
    def __init__(self): self.weights = bytearray(os.urandom(4_000_000))
    def __del__(self): pass
if os.environ.get("CONTROL"): del Model.__del__
model = Model()

def predict(n):
    model.weights[n]
    return int(open("/proc/self/statm").read().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20

with shardline.connect().executor(processes=1) as executor:
    sizes = list(executor.map(predict, range(250)))
print(json.dumps([sizes[0], max(sizes)]))
""",
    )
verdict(
    last - first < 400, f"in 250 calls, the worker's process grew from {first} MiB to {last} MiB"
)
