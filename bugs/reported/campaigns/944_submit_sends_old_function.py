"""A function is submitted, changed, and submitted again to the same executor. The change is an edit under IPython's autoreload, or
a new variable in a settings module. The second call must agree with a plain one. CONTROL=1 submits another function in between."""

# needs: ipython
from userlib import *

with Cluster(nodes=1, shards=4) as c:
    c.env["IPYTHONDIR"] = str(c.dir / "ipython")
    (c.dir / "scoring.py").write_text("def score(n): return n\n")
    (c.dir / "config.py").write_text("TARGET = 'abl'\n")
    found = program(
        c,
        """
import json, os, pathlib, time
from IPython.core.interactiveshell import InteractiveShell
shell = InteractiveShell.instance()
def cell(text): shell.run_cell(text, store_history=True).raise_error()
between = "executor.submit(abs, 1).result();" if os.environ.get("CONTROL") else "pass"

cell("%load_ext autoreload")
cell("%autoreload 2")
cell("import config, shardline; from scoring import score; found = {}; executor = shardline.connect().executor(processes=1)")
cell("assert list(executor.map(score, [2])) == [2]")
cell(between)
time.sleep(1.5); pathlib.Path("scoring.py").write_text("def score(n): return -100 * n\\n")
cell("found['autoreload'] = [*executor.map(score, [2]), score(2)]")

cell("def scaled(n): return n * getattr(config, 'SCALE', 1)")
cell("assert executor.submit(scaled, 2).result() == 2")
cell(between)
cell("config.SCALE = 5; found['new setting'] = [executor.submit(scaled, 2).result(), scaled(2)]")
cell("executor.shutdown()")
print(json.dumps(shell.user_ns["found"]))
""",
    )
verdict(
    all(a == b for a, b in found.values()),
    "; ".join(f"{k}: the future gives {a} and a plain call {b}" for k, (a, b) in found.items()),
)
