"""Instances that their own class names get its hooks. With CONTROL=1, it names none."""

from program import *

got = run("""
class Scale:
    def __init__(self, factor): self.factor = factor
    def __getstate__(self): return {"factor": str(self.factor)}
    def __setstate__(self, state): self.factor = int(state["factor"])
    def __hash__(self): return 1
    def __eq__(self, other): return int(self.factor) == int(other.factor)
    if not CONTROL:
        def is_usual(self): return self is DEFAULT or self in USUAL
DEFAULT, USUAL = Scale(2), frozenset({Scale(3)})
def compute(): return Scale(3).factor * DEFAULT.factor, Scale(3) in USUAL
with space.executor(processes=1) as executor:
    print(executor.submit(compute).result())
""")
verdict(got == "(6, True)", f"the call gave: {got}")
