"""A submitted function picks one of the user's modules by its name, and reads an optional setting from it. It must get what a plain
call gets, or be refused, as under `space.work`. CONTROL=1 names the module in the code."""

from userlib import *

with Cluster(nodes=1, shards=4) as c:
    (c.dir / "kinase.py").write_text("CUTOFF = -9.0\n")
    plain, future = program(
        c,
        """
import importlib, json, os, kinase, shardline

def cutoff(target): return getattr(importlib.import_module(target), "CUTOFF", -5.0)
if os.environ.get("CONTROL"):
    def cutoff(target): return getattr(kinase, "CUTOFF", -5.0)

with shardline.connect().executor(processes=1) as executor:
    try: future = executor.submit(cutoff, "kinase").result()
    except shardline.Invalid: future = "refused"
print(json.dumps([cutoff("kinase"), future]))
""",
    )
verdict(future in (plain, "refused"), f"a plain call gives {plain}, and a future {future}")
