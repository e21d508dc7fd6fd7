"""An emptied space keeps its quota, and refuses a write that would take it more than a tenth over (concepts.md, "Quotas").
A program empties a space with a quota of 100 KiB, and its next call writes 1 MB. That is tried 40 times. With CONTROL=1 it sleeps for 0.2 s in between."""

from lib import *
import shardline

with Cluster() as c:
    admin = shardline.connect(c.addrs)
    admin.create_space("small")
    admin.set_space("small", max_bytes=100 << 10)
    space, stored = admin.space("small"), 0
    for n in range(40):
        admin.empty_space("small")
        if os.environ.get("CONTROL"):
            time.sleep(0.2)
        try:
            space.out("result", n, "x" * 1_000_000)
            stored += 1
        except shardline.DiskFull:
            pass
verdict(stored == 0, f"{stored} of 40 writes of 1 MB were stored under a quota of 100 KiB")
