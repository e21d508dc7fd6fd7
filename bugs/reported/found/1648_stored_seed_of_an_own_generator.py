"""Calls may seed their own kind of generator through a stored method. CONTROL=1 looks it up anew."""

from program import *

got = run("""
import functools, random
class Counter(random.Random):
    def seed(self, last): self.last = last
    def __reduce__(self): return Counter, (self.last,)
def draw(counter, seed, n):
    (counter.seed if CONTROL else seed)(n)
    counter.last += 1
    return counter.last
counter = Counter(9)
with space.executor(processes=1) as executor:
    try: print(list(executor.map(functools.partial(draw, counter, counter.seed), [1, 2])))
    except shardline.Invalid: print("refused")
""")
verdict(got == "[2, 3]", f"two calls: {got}")
