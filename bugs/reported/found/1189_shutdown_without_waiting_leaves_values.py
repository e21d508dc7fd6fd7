"""A program that ends normally after shutdown(wait=False) leaves nothing in the space."""

import os, subprocess, sys
import shardline
from lib import Cluster, verdict

PROGRAM = f"""import os, shardline
e = shardline.connect().executor(processes=1)
f = e.submit(len, os.urandom(100000))
e.shutdown(wait={bool(os.environ.get("CONTROL"))})
print(f.result(), flush=True)
"""
with Cluster(nodes=1) as c, shardline.connect(c.addrs[0]) as s:
    (c.dir / "p.py").write_text(PROGRAM)
    for _ in range(25):
        subprocess.run(
            [sys.executable, c.dir / "p.py"], env=c.env, check=True, stdout=subprocess.PIPE
        )
    values, signs = len(list(s.values())), len(list(s.scan(str, str, bytes)))
verdict(not values and not signs, f"25 runs left {values} values and {signs} signs")
