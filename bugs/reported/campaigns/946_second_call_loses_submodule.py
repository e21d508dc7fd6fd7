"""A submitted function has `import mylab.scoring` in its body, and the script has imported only `mylab`. Every call must succeed, as
in a plain loop. CONTROL=1 imports the submodule at the script's top too."""

from userlib import *

with Cluster(nodes=1, shards=4) as c:
    (c.dir / "mylab").mkdir()
    (c.dir / "mylab/__init__.py").write_text("LIGANDS = range(10)\n")
    (c.dir / "mylab/scoring.py").write_text("def score(n): return -n\n")
    errors = program(
        c,
        """
import json, os, mylab, shardline
if os.environ.get("CONTROL"): import mylab.scoring

def dock(n):
    import mylab.scoring
    return mylab.scoring.score(n)

with shardline.connect().executor(processes=1) as executor:
    futures = [executor.submit(dock, n) for n in mylab.LIGANDS]
print(json.dumps([repr(f.exception()) for f in futures if f.exception()]))
""",
    )
verdict(errors == [], f"{len(errors)} of 10 calls raised {errors[:1]}")
