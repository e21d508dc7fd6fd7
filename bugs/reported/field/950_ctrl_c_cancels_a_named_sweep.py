"""A program that reads the results of a named executor's map gets Ctrl-C. After a restart, the name must still give every result.
CONTROL=1 ends the program with SIGKILL."""

from concurrent.futures import wait
from lib import *
import shardline

PROGRAM = """
import signal, time, shardline
signal.signal(signal.SIGINT, signal.default_int_handler)
for result in shardline.connect().executor("sweep").map(lambda n: time.sleep(0.2) or n, range(50)):
    print(result, flush=True)
"""
with Cluster(nodes=1) as c, shardline.connect(c.addrs) as space:
    worker = subprocess.Popen([sys.executable, "-m", "shardline.worker"], env=c.env)
    program = subprocess.Popen(
        [sys.executable, "-c", PROGRAM],
        env=c.env,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    c.others += [worker, program]
    program.stdout.readline()
    time.sleep(0.1)
    program.send_signal(signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGINT)
    program.wait(60)
    futures = space.executor("sweep").futures()
    done, _ = wait(futures, 60)
    results = sorted(f.result() for f in done if not f.cancelled())
    worker.terminate()
    worker.wait()
verdict(
    results == list(range(50)),
    f"{len(results)} of 50 calls have a result, and {sum(f.cancelled() for f in futures)} were cancelled",
)
