"""A library's own `type(x) is set` is false for a copied set. CONTROL=1: the job makes the set."""

from _program import *

check(
    r"""
import sys
sys.path.append("site-packages")
open("kinds.py", "w").write("def is_set(value): return type(value) is set")
os.renames("kinds.py", "site-packages/kinds.py")
import kinds
TAGS = {"acid", "base"}
def f(): return kinds.is_set(TAGS)
same(work(f), f())
""",
    ("is_set(TAGS)", "is_set(set(TAGS))"),
)
