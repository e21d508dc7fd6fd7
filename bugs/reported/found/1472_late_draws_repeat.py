"""Calls must not repeat their draws. The method has an unused seed, and draws only after a loop. CONTROL=1 has no loop."""

from program import *

got = run(f"""
import random
class Simulation:
    def __init__(self): self.rng = random.Random(1)
    def run(self, seed):
        if seed: self.rng.seed(seed)
        for _ in range({0 if CONTROL else 20_000}): pass
        return self.rng.random()
with space.executor(processes=1) as executor:
    try: print(len(set(executor.map(Simulation().run, [0] * 3))))
    except shardline.Invalid: print("refused")
""")
verdict(got in ("3", "refused"), f"different numbers in three calls: {got}")
