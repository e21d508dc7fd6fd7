"""New settings replace a formatter that setup has changed in place. CONTROL=1: the program logs nothing."""

from _program import *

check(
    r"""
import logging
class Numbers(logging.Filter):
    count = 0
    def filter(self, record):
        self.count += 1
        return True
logging.basicConfig(filename="log", format="%(asctime)s", datefmt="program")
logging.root.addFilter(Numbers())
def setup(): logging.getLogger().handlers[0].formatter.datefmt = "child"
def dock(): logging.error("")
with space.executor(processes=1, setup=setup) as pool:
    pool.submit(dock).result()
    logging.error("half done")
    pool.submit(dock).result()
lines = open("log").read().split()
assert lines.count("child") == 2, f"the log has {lines}"
""",
    ('logging.error("half done")', "pass"),
)
