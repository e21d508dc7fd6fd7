"""An instance can be copied although its `__setstate__` uses the table that has it. CONTROL=1 uses none."""

from program import *

got = run("""
class Model:
    def __setstate__(self, state):
        vars(self).update(state)
        if not CONTROL: MODELS.setdefault(self.name, self)
MODELS = {"a": Model()}
MODELS["a"].name = "a"
with space.executor(processes=1) as executor:
    future = executor.submit(lambda: MODELS["a"].name)
    print(future.exception() or future.result())
""")
verdict(got == "a", f"the call gave: {got}")
