# needs: rdkit
"""A writer on a gzip file is kept elsewhere than in a variable or a plain class. The file must have all 50 molecules.
CONTROL=1 keeps it in a plain class."""

from program import *

lazy = "\ndef get():\n    if X.w is None: X.w = make()\n    return X.w"
places = (
    {"plain class": "class X: w = None" + lazy}
    if CONTROL
    else {
        "functools.cache": "@functools.cache\ndef get(): return make()",
        "ABC": "class X(abc.ABC): w = None" + lazy,
        "default argument": "def get(kept={}):\n    if not kept: kept[0] = make()\n    return kept[0]",
    }
)
code = """
import abc, functools, gzip
from rdkit import Chem
def make(): return Chem.SDWriter(gzip.open("out.gz", "wt"))
%s
def save(job): get().write(Chem.MolFromSmiles("C"))
space.out_many(("job", n) for n in range(50))
space.work(save, "job", int, processes=1, until_done=True)
print(gzip.open("out.gz").read().count(b"$$$$"))
"""
found = {name: run(code % place) for name, place in places.items()}
verdict(set(found.values()) == {"50"}, f"molecules of 50 in a valid file: {found}")
