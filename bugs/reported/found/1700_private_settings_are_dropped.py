"""A private dict of settings is copied though it holds a connection. CONTROL=1 holds none."""

from program import *

got = run("""
import collections, sqlite3
class Db(collections.defaultdict):
    def __init__(self, *a):
        super().__init__(*a)
        self._cfg = {"scale": 1, "db": None if CONTROL else sqlite3.connect(":memory:")}
D = Db(int); D._cfg["scale"] = 5
def compute(): return D._cfg["scale"]
with space.executor(processes=1) as executor: print(executor.submit(compute).result())
""")
verdict(got == "5", f"the call gave: {got}")
