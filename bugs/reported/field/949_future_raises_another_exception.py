"""A call raises an exception whose class builds its message from its arguments. The future must raise that exception.
CONTROL=1 has the classes hand their arguments on unchanged."""

from lib import *
import shardline

CONTROL = bool(os.environ.get("CONTROL"))


class NotConverged(Exception):
    def __init__(self, ligand, steps):
        super().__init__(*((ligand, steps) if CONTROL else [f"{ligand} after {steps} steps"]))


class NoPose(Exception):
    def __init__(self, ligand):
        super().__init__(ligand if CONTROL else f"no pose for {ligand}")


def fail(kind, *args):
    raise kind(*args)


calls = [(NotConverged, "lig7", 500), (NoPose, "lig8")]
with (
    Cluster(nodes=1) as c,
    shardline.connect(c.addrs) as space,
    space.executor(processes=1) as executor,
):
    got = [executor.submit(fail, *call).exception(60) for call in calls]
right = [kind(*args) for kind, *args in calls]
verdict(
    all(isinstance(a, type(b)) and a.args == b.args for a, b in zip(got, right)),
    f"the futures raise {got}, and the calls raised {right}",
)
