import os
import subprocess
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]


def eventually(condition, max_wait=30):
    """Poll for something that no operation can wait for."""
    deadline = time.monotonic() + max_wait
    while not condition():
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.01)


def meet(folder, count):
    """Wait until this many processes have come here."""
    (folder / f"{os.getpid()}.arrived").touch()
    eventually(lambda: len(list(folder.glob("*.arrived"))) >= count, max_wait=90)


def workers_running():
    """Return the `shardline work` commands that this process has started."""
    listing = subprocess.check_output(["ps", "-Awwo", "ppid=,args="], text=True).splitlines()
    return [
        line for line in listing if int(line.split()[0]) == os.getpid() and "--launcher" in line
    ]


def is_running(pid):
    """An orphan that nobody has reaped does not count."""
    state = subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True).stdout
    return state.strip()[:1] not in (b"", b"Z")


def assert_all_back(space, jobs):
    """No job is held or parked. Those that have just failed may still be delayed."""
    counts = space.count("job", int)
    assert counts == (jobs - counts.delayed, counts.delayed, 0)


def for_each(space, handle, **options):
    for job in space.jobs("job", int, until_done=True, **options):
        handle(job)
