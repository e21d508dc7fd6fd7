"""A program keeps up with a slow feeder, and writes its state through a memory map. It dies once, and should resume
from a save. With CONTROL=1 it writes that state by an ordinary call."""

from _jobs import *

PROGRAM = """
import mmap, os, sys
if os.environ["SHARDLINE_FAILURES"] != "0":
    sys.exit(print("result", int(os.path.exists("state")), sep="\\t"))
for line in sys.stdin:
    with open("new", "w+b") as state:
        if sys.argv[1] == "mapped":
            state.truncate(len(line))
            with mmap.mmap(state.fileno(), 0) as mapped:
                mapped[:] = line.encode()
        else:
            state.write(line.encode())
    os.rename("new", "state")
    if line == "5\\n":
        os.kill(os.getsid(0), 9)
"""
with Cluster(nodes=1) as c:
    (c.dir / "dock.py").write_text(PROGRAM)
    how = "written" if os.environ.get("CONTROL") else "mapped"
    feeder = "for n in {1..9}; do echo $n; sleep 0.5; done"
    job = script(c, f'set +o pipefail; {feeder} | {sys.executable} -B "$D/dock.py" {how}\n')
    out(c, [1])
    c.cli("work", JOBS, "--until-done", "--signal-grace", "0", "--state-file", "state", "--", job)
    assert counts(c, '("result", ?int)')["waiting"] == 1
    has_resumed = counts(c, '("result", 1)')["waiting"] == 1
verdict(has_resumed, f"the second run {'resumed' if has_resumed else 'started over'}")
