"""A library's function that only changes its argument is refused as a setter, for its name.
CONTROL=1: the program uses the call's value."""

from _program import *

check(
    r"""
import sys
sys.path.append("site-packages")
open("graphs.py", "w").write("def set_weights(graph, weights): graph.extend(weights)")
os.renames("graphs.py", "site-packages/graphs.py")
import graphs
graph = []
graphs.set_weights(graph, [1, 2])
def f(): return graph, graphs.__name__
same(work(f), f())
""",
    ("\ngraphs.set_weights(", "\n_ = graphs.set_weights("),
)
