"""A variable that a call sets through a library ends with the call. CONTROL=1 sets it directly."""

from program import *

got = run("""
import os, sys
os.mkdir("site-packages")
with open("site-packages/lab.py", "w") as file:
    print("def merge(target, values): target.update(values)", file=file)
sys.path.append(os.path.abspath("site-packages"))
import lab
def measure(unit):
    if unit and CONTROL: os.environ["UNIT"] = unit
    elif unit: lab.merge(os.environ, {"UNIT": unit})
    return os.environ.get("UNIT")
with space.executor(processes=1) as executor:
    print([executor.submit(measure, unit).result() for unit in ("nm", None)])
""")
verdict(got == "['nm', None]", f"the variable in two calls: {got}")
