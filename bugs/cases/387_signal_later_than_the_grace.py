"""A job that is stopped with its worker stores nothing. The script traps SIGTERM and exits with 0.
Each script gets the signal by its process ID, as from `pkill`, and the worker 2 s later, which is
after its signal grace. CONTROL=1 raises the grace to 5 s."""

import contextlib
import os
import signal
import time
from pathlib import Path

from harness.cluster import INT, Cluster, verdict

SCRIPT = r"""trap : TERM; sleep 0.06 & wait $!; printf 'docked\t%s\t%s\n' $2 $?"""
# Without --ahead, such short scripts are seldom running when the signal comes.
FLAGS = ["--jobs=8", "--ahead=8", *(["--signal-grace=5s"] if os.environ.get("CONTROL") else [])]


def stop_scripts(worker):
    for task in Path(f"/proc/{worker}/task").iterdir():
        for pid in (task / "children").read_text().split():
            with contextlib.suppress(OSError):
                if Path(f"/proc/{pid}/comm").read_text() == "bash\n":
                    os.kill(int(pid), signal.SIGTERM)


with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", n] for n in range(5000)])
    for _ in range(3):
        worker = c.spawn("work", '("job", ?int)', *FLAGS, "--", "bash", "-c", SCRIPT, "bash")
        time.sleep(2)
        stop_scripts(worker.pid)
        time.sleep(2)
        worker.terminate()
        worker.wait()
    cut = c.http().must("count", pattern=["docked", INT, 128 + signal.SIGTERM])["waiting"]
    verdict(not cut, f"{cut} interrupted jobs are stored as done, in three stops")
