"""A submitted function imports the user's module in its body. The user edits that module and runs the script again, while
`python -m shardline.worker` stays up. The second run must use the edited module. CONTROL=1 also imports it at the script's top."""

from userlib import *

SCREEN = """
import json, os, shardline
if os.environ.get("CONTROL"): import scoring

def dock(n):
    import scoring
    return scoring.score(n)

with shardline.connect().executor() as executor:
    remote = list(executor.map(dock, [1, 2, 3]))
print(json.dumps([remote, [dock(n) for n in [1, 2, 3]]]))
"""
with Cluster(nodes=1, shards=4) as c:
    (c.dir / "scoring.py").write_text("def score(n): return n\n")
    start(c, "-m", "shardline.worker")
    assert program(c, SCREEN) == [[1, 2, 3]] * 2
    (c.dir / "scoring.py").write_text("def score(n): return -100 * n\n")
    remote, plain = program(c, SCREEN)
verdict(
    remote == plain, f"after the edit, the futures give {remote} and a plain loop gives {plain}"
)
