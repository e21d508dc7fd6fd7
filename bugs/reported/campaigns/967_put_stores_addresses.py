"""`space.put` is given a NumPy array of Python strings, as a pandas column's `to_numpy()` is. It must refuse, since such an array has
no bytes of its own, or else store the text. CONTROL=1 gives an array of fixed-width bytes."""

# needs: numpy
from userlib import *

with Cluster(nodes=1, shards=4) as c:
    stored = program(
        c,
        """
import json, os, numpy, shardline

space = shardline.connect()
smiles = numpy.array(["CC(=O)Oc1ccccc1C(=O)O", "CCO"], dtype=bytes if os.environ.get("CONTROL") else object)
try: print(json.dumps(repr(space.get(space.put(smiles)))))
except shardline.Invalid: print('"refused"')
""",
    )
verdict(stored == "refused" or "CC(=O)Oc1ccccc1C(=O)O" in stored, f"the value is {stored}")
