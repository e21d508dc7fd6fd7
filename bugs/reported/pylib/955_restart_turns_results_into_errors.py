"""A script opens a named executor at its top, spends a second on imports, and then defines its result class. Its first run gives five
results. Its second run must give the same five. CONTROL=1 opens the executor below the class."""

from userprog import *

SCRIPT = """
import dataclasses, json, time, shardline

space = shardline.connect()
%s
time.sleep(1)  # such as `import torch`, or the time between two cells of a notebook

@dataclasses.dataclass
class Pose:
    score: int

def dock(n):
    return Pose(n * n)

%s
if not executor.futures():
    for n in range(5):
        executor.submit(dock, n)
print(json.dumps([repr(future.exception() or future.result())[:45] for future in executor.futures()]))
"""
OPEN = 'executor = space.executor("sweep", processes=1)'
with Cluster(nodes=1, shards=4) as c:
    first, second = (run(c, SCRIPT % (("", OPEN) if CONTROL else (OPEN, ""))) for _ in range(2))
assert first == [f"Pose(score={n * n})" for n in range(5)], first
verdict(
    second == first,
    f"after the restart, {sum(map(str.__eq__, first, second))} of 5 futures gave their result; the first gave {second[0]}",
)
