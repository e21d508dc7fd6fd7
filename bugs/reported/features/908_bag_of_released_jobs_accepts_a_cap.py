"""Jobs are never dropped by a cap: "A bag that workers have claimed from cannot get a cap" (concepts.md, "Keeping only the best").
A worker claims ten long jobs, and the operator takes them back. A cap on their bag must still be refused, or later jobs push them out.
With CONTROL=1 the cap is tried while the jobs are held."""

from lib import *
import shardline

with Cluster(nodes=1, shards=4) as c:
    space = shardline.connect(c.addrs)
    space.out_many(("job", n) for n in range(10))
    held = space.claim_many("job", int, limit=10)
    if not os.environ.get("CONTROL"):
        assert c.cli("held", '("job", ?int)', "--take-back").returncode == 0
    capped = c.cli("bag", "set", '("job", ?int)', "--keep", 10)
    space.out_many(("job", n) for n in range(10, 100))
    left = sum(space.count("job", int))
    space.close()
verdict(left == 100, f"bag set exited with {capped.returncode}, and {left} of 100 jobs are left")
