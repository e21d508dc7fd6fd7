"""A library's class stays registered as a `Sequence` in a child. CONTROL=1 registers the program's."""

from program import *

got = run("""
from argparse import Namespace
from collections.abc import Sequence
class Chain: pass
kind = Chain if CONTROL else Namespace
Sequence.register(kind)
def compute(): return issubclass(kind, Sequence)
with space.executor(processes=1) as executor:
    print(executor.submit(compute).result())
""")
verdict(got == "True", f"the call gave: {got}")
