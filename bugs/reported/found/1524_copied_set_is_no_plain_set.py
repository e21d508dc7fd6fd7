"""A copied set has the type `set`. CONTROL=1 uses a set of one."""

from program import *

got = run("""
TAGS = {"acid"} if CONTROL else {"acid", "base"}
with space.executor(processes=1) as executor:
    print(executor.submit(lambda: type(TAGS).__name__).result())
""")
verdict(got == "set", f"the set's type in a child: {got}")
