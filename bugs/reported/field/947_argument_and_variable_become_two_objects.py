"""An object that both a function and its arguments refer to must be one object in the call, as it is in the program.
CONTROL=1 submits the same calls inside lambdas, which have no arguments."""

from lib import *
import shardline

NO_LIMIT = object()
SEEN = {}


def clip(score, limit=NO_LIMIT):
    return score if limit is NO_LIMIT else min(score, limit)


def describe(step, limit=NO_LIMIT):
    return "unlimited" if limit is NO_LIMIT else "limited"


def note(table):
    table["ligand"] = 1
    return len(SEEN)


calls = [(describe, clip), (describe, None, NO_LIMIT), (note, SEEN)]
with (
    Cluster(nodes=1) as c,
    shardline.connect(c.addrs) as space,
    space.executor(processes=1) as executor,
):

    def submit(function, *args):
        return (
            executor.submit(lambda: function(*args))
            if os.environ.get("CONTROL")
            else executor.submit(function, *args)
        )

    got = [submit(*call).result(60) for call in calls]
right = [function(*args) for function, *args in calls]
verdict(got == right, f"the calls gave {got}, and give {right} in the program")
