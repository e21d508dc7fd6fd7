"""A `multiprocessing.Process` submits ten calls to an executor without a name, and returns. "A program waits for its calls before it
ends", so all ten must run. CONTROL=1 does the same in the main process."""

from userprog import *

PROGRAM = """
import multiprocessing, sys, time, shardline

def dock(space, n):
    time.sleep(0.1)
    space.out("result", n)

def screen():
    space = shardline.connect()
    executor = space.executor()
    for n in range(10):
        executor.submit(dock, space, n)

if __name__ == "__main__":
    if sys.argv[1] == "main":
        screen(); print(0)
    else:
        child = multiprocessing.get_context("fork").Process(target=screen)
        child.start(); child.join(); print(child.exitcode)
"""
with Cluster(nodes=1, shards=4) as c:
    c.others.append(subprocess.Popen([PYTHON, "-m", "shardline.worker"], env=c.env))
    code = run(c, PROGRAM, "main" if CONTROL else "child")
    time.sleep(8)
    ran = c.http().must("count", pattern=["result", INT])["waiting"]
verdict(ran == 10, f"the process exited with {code}, and {ran} of its 10 calls ran")
