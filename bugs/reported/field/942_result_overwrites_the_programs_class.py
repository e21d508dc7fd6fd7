"""A call returns an object of the program's own class that holds a lambda. Receiving it must not change that class.
CONTROL=1 uses `float` in the place of the lambda."""

from collections import defaultdict
from lib import *
import shardline

CONTROL = bool(os.environ.get("CONTROL"))
WEIGHT = 1


class Model:
    def __init__(self):
        self.totals = defaultdict(float) if CONTROL else defaultdict(lambda: 0.0)

    def score(self, x):
        return x * WEIGHT


def fit(x):
    model = Model()
    model.totals["score"] += model.score(x)
    return model


with (
    Cluster(nodes=1) as c,
    shardline.connect(c.addrs) as space,
    space.executor(processes=1) as executor,
):
    remote, local = [], []
    for WEIGHT in 1, 2, 3, 4:
        remote.append(executor.submit(fit, 10).result(60).totals["score"])
        local.append(Model().score(10))
right = [10, 20, 30, 40]
verdict(
    remote == local == right,
    f"the calls gave {remote} and the program itself {local}; both should be {right}",
)
