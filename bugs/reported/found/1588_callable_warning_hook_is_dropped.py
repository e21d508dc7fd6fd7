"""A callable object in `warnings.showwarning` reaches a child. CONTROL=1 uses a function."""

from program import *

got = run("""
import warnings
class Hook:
    def __call__(self, message, *_): seen.append(str(message))
seen = []
warnings.showwarning = (lambda *args: Hook()(*args)) if CONTROL else Hook()
def compute(): return warnings.warn("odd") or len(seen)
with space.executor(processes=1) as executor:
    print(executor.submit(compute).result())
""")
verdict(got == "1", f"the call gave: {got}")
