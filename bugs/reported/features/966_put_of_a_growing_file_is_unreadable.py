"""A value whose put is acknowledged is as safe as a tuple, and deleting it frees its room (guarantees.md, "Large values").
Python puts a log file twenty times, while a program appends a line to it every millisecond. A put may be refused. But one that
is acknowledged must read back as a beginning of that file. With CONTROL=1 the program has ended before the puts."""

from lib import *
import shardline

WRITER = "import time\nfor n in range(30000): print('step', n, 'energy', -n / 7, flush=True); time.sleep(0.001)"
with Cluster(shards=8) as c:
    os.environ["SHARDLINE_CACHE"] = str(c.dir / "cache")
    space, log = shardline.connect(c.addrs), c.dir / "run.log"
    c.others.append(subprocess.Popen([sys.executable, "-c", WRITER], stdout=log.open("w")))
    time.sleep(1)
    if os.environ.get("CONTROL"):
        c.others[-1].kill()
        c.others[-1].wait()
    refs, unreadable = [], 0
    for _ in range(20):
        try:
            refs.append(space.put(log))
        except shardline.Refused:
            pass
    for ref in refs:
        try:
            data = space.get(ref)
            assert log.read_bytes().startswith(data)
        except shardline.NoValue as error:
            unreadable += 1
            last = error
    if unreadable:
        print(last)
    for ref in refs:
        space.delete_value(ref)
    time.sleep(3)
    left = space.usage()["default"].bytes
verdict(
    unreadable == 0 and left == 0,
    f"{unreadable} of {len(refs)} acknowledged values cannot be read, and {left} bytes stay after all are deleted",
)
