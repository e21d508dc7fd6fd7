"""A cached loader's setting lasts, although the call names the same setter. CONTROL=1 does not name it."""

from program import *

got = run("""
import decimal, os, sys
os.mkdir("site-packages")
with open("site-packages/lab.py", "w") as file:
    print("import decimal, functools", file=file)
    print("@functools.cache", file=file)
    print("def load(): decimal.getcontext().prec = 5", file=file)
sys.path.append(os.path.abspath("site-packages"))
import lab
def digits(_):
    lab.load()
    return len(str(decimal.Decimal(1) / 3)) - 2
def chosen_digits(wanted):
    if wanted: decimal.getcontext().prec = wanted
    return digits(0)
with space.executor(processes=1) as executor:
    print(list(executor.map(digits if CONTROL else chosen_digits, [0] * 3)))
""")
verdict(got == "[5, 5, 5]", f"digits in three calls: {got}")
