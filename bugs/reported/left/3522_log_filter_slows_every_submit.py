"""Each submit reads all that a log filter reaches, here 20,000 objects. CONTROL=1: the filter reads a text."""

from _program import *

check(
    r"""
import logging, time, types
CONFIG = {"run": "r1", "ligands": {i: types.SimpleNamespace(n=i) for i in range(20000)}}
RUN = CONFIG["run"]
def name_run(record):
    record.run = CONFIG["run"]
    return True
logging.getLogger("dock").addFilter(name_run)
def double(n): return 2 * n
with space.executor(processes=1) as pool:
    pool.submit(double, 0).result()
    began = time.time()
    futures = [pool.submit(double, n) for n in range(10)]
    each = (time.time() - began) / 10
    assert [f.result() for f in futures] == list(range(0, 20, 2))
assert each < 0.01, f"a submit takes {each * 1000:.2f} ms"
""",
    ('record.run = CONFIG["run"]', "record.run = RUN"),
)
