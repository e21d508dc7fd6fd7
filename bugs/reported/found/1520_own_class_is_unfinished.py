"""A named tuple and a concrete class can name their instances. With CONTROL=1, they name none."""

from program import *

got = run("""
import collections.abc, typing
class Cell(typing.NamedTuple):
    x: int
    if not CONTROL:
        def is_origin(self): return self == ORIGIN
class Pocket(collections.abc.Sized):
    def __len__(self): return 0
    if not CONTROL:
        def is_empty(self): return self is EMPTY
ORIGIN, EMPTY = Cell(0), Pocket()
with space.executor(processes=1) as executor:
    calls = executor.submit(lambda: Cell(1).x + ORIGIN.x), executor.submit(lambda: len(Pocket()) + len(EMPTY))
    print([call.exception() or call.result() for call in calls])
""")
verdict(got == "[1, 0]", f"the calls gave: {got}")
