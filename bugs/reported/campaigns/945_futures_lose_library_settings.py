"""The user's module turns on RDKit's new stereo perception when it is imported. Its function must give the same SMILES in a future as
in a plain loop and under `space.work`, or be refused. CONTROL=1 leaves RDKit's setting alone."""

# needs: rdkit
from userlib import *

with Cluster(nodes=1, shards=4) as c:
    (c.dir / "mychem.py").write_text("""
import os
from rdkit import Chem
if not os.environ.get("CONTROL"): Chem.SetUseLegacyStereoPerception(not Chem.GetUseLegacyStereoPerception())

def canonical(smiles): return Chem.MolToSmiles(Chem.MolFromSmiles(smiles))
""")
    plain, worked, future = program(
        c,
        """
import json, shardline
from mychem import canonical

smiles, space = "C/C=C1/CC[C@H](C)CC1", shardline.connect()
space.out("job", smiles)
space.work(lambda job: job.out("result", canonical(job.tuple[1])), "job", str, until_done=True)
with space.executor(processes=1) as executor:
    try: future = executor.submit(canonical, smiles).result()
    except shardline.Invalid: future = "refused"
print(json.dumps([canonical(smiles), space.read("result", str)[1], future]))
""",
    )
verdict(
    future in (plain, "refused"),
    f"a plain call gives {plain}, work {worked}, and a future {future}",
)
