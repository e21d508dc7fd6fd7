"""Calls may seed a generator that pickles all its attributes. With CONTROL=1, they set none first."""

from program import *

got = run("""
import random
class Walk(random.Random):
    def __reduce__(self): return Walk, (), (self.getstate(), vars(self))
    def __setstate__(self, state): self.setstate(state[0]); vars(self).update(state[1])
    def run(self, n):
        if not CONTROL: self.job = n
        self.seed(n)
        return self.random()
with space.executor(processes=1) as executor:
    try: print(list(executor.map(Walk(1).run, range(3))) == [Walk(1).run(n) for n in range(3)])
    except Exception as error: print(error)
""")
verdict(got == "True", f"the calls gave: {got}")
