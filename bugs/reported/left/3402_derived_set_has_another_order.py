"""The program and a job each derive a set from a copied one, and get different orders.
CONTROL=1: the program derives it once, and the job uses that."""

from _program import *

check(
    r"""
COLUMNS = {f"f{n}" for n in range(30)} | {"id"}
FEATURES = COLUMNS - {"id"}
WEIGHTS = [int(name[1:]) for name in FEATURES]
def f(): return all(name == f"f{w}" for w, name in zip(WEIGHTS, COLUMNS - {"id"}))
same(work(f), f())
""",
    ('zip(WEIGHTS, COLUMNS - {"id"})', "zip(WEIGHTS, FEATURES)"),
)
