"""A function that is sent to a child gives the program's own result, or is refused. The program has
changed a setting in native code. CONTROL=1 does that in `setup` too."""

import ctypes
import os

from harness.cluster import Cluster, verdict

import shardline


def configure():
    ctypes.CDLL(None).srand(7)


def setting():
    return str(ctypes.CDLL(None).rand())


with Cluster(nodes=1, shards=1) as c, shardline.connect(c.addrs) as space:
    configure()
    space.out("job", 1)
    setup = configure if os.environ.get("CONTROL") else None
    try:
        space.work(lambda job: job.out("type", setting()), "job", int, setup=setup, until_done=True)
    except shardline.Invalid as refusal:
        verdict("setup=" in str(refusal), str(refusal))
    (_, found), own = space.take("type", str), setting()
    verdict(found == own, f"the job found {found}, and the program {own}")
