"""isdisjoint takes time in proportion to a copied set. CONTROL=1: setup makes the sets."""

from _program import *

check(
    r"""
import time
def make():
    global BLOCKED, TODO
    BLOCKED, TODO = {f"k{n}" for n in range(300_000)}, {f"k{n}" for n in range(10_000)}
make()
def f():
    a = time.process_time()
    for n in range(500): {"x", str(n)}.isdisjoint(BLOCKED)
    b = time.process_time()
    while TODO: TODO.pop()
    return round(b - a, 4), round(time.process_time() - b, 4)
took = eval(work(f))
assert max(took) < 0.2, f"500 isdisjoint and 10,000 pops took {took} s in a job, and {f()} s in the program"
""",
    ("work(f)", "work(f, setup=make)"),
)
