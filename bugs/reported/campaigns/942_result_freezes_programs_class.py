"""A future returns an object of the script's class that holds a lambda. The script then changes a variable which a method of that
class reads. Both the script's own calls and later futures must see the new value. CONTROL=1 returns an object without a lambda."""

from userlib import *

with Cluster(nodes=1, shards=4) as c:
    local, remote = program(
        c,
        """
import collections, json, os, shardline

CUTOFF = -5.0

class Model:
    def hits(self, scores): return sum(score < CUTOFF for score in scores)

def train():
    model = Model()
    model.weights = collections.defaultdict(float if os.environ.get("CONTROL") else lambda: 0.0)
    return model

scores = [-6.0, -7.0, -8.0, -10.0]
with shardline.connect().executor(processes=1) as executor:
    executor.submit(train).result()
    CUTOFF = -9.0
    print(json.dumps([Model().hits(scores), executor.submit(Model().hits, scores).result()]))
""",
    )
verdict(
    local == remote == 1,
    f"1 score is below the new cutoff; the script itself counts {local}, and a later future {remote}",
)
