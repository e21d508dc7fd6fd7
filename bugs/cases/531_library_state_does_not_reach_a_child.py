"""A function that is sent by value gives the program's own result, or is refused. The program has
told a library of a new file type. CONTROL=1 does that in `setup` too."""

import mimetypes
import os

from harness.cluster import Cluster, verdict

import shardline


def add_type():
    mimetypes.add_type("chemical/x-pose", ".pose")


def guess():
    return str(mimetypes.guess_type("best.pose")[0])


with Cluster(nodes=1, shards=1) as c, shardline.connect(c.addrs) as space:
    add_type()
    space.out("job", 1)
    setup = add_type if os.environ.get("CONTROL") else None
    try:
        space.work(lambda job: job.out("type", guess()), "job", int, setup=setup, until_done=True)
    except shardline.Invalid as refusal:
        verdict("setup=" in str(refusal), str(refusal))
    _, found = space.take("type", str)
    verdict(found == guess(), f"the job found {found}, and the program {guess()}")
