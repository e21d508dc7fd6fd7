"""What Linux tells of processes and threads. Elsewhere nothing is found."""

from __future__ import annotations

import os
import re
import resource
import signal
import sys
from collections import defaultdict
from collections.abc import Collection
from contextlib import suppress

from .._threads import SYSTEM_NAME

# The number of the system call futex, by machine, and its waits that no other process can end.
_FUTEX = {"x86_64": "202", "aarch64": "98", "ppc64le": "221"}.get(os.uname().machine)
_PRIVATE_WAITS, _REALTIME_FLAG = (0x80, 0x89), 0x100
# This library's threads, an allocator's helpers, and those that carry a notebook's output.
_BYSTANDERS = SYSTEM_NAME, "jemalloc", "ZMQbg"
# A program may fork as it is killed.
_KILL_ROUNDS = 3
# Linux has not enforced the limit on file locks since 2.4, but every descendant inherits it, and
# even a zombie shows it. A child sets it to this plus its own ID.
_RLIMIT_LOCKS, _MARK, _MOST_PIDS = 10, 1 << 30, 1 << 22


def numbers_in(folder: str) -> list[int]:
    try:
        return [int(name) for name in os.listdir(folder) if name.isdecimal()]
    except OSError:
        return []


def read(path: str) -> str:
    try:
        with open(path, "rb", buffering=0) as file:
            return os.fsdecode(file.read())
    except OSError:  # the process has gone, or may not be inspected
        return ""


def kill_with_programs(children: Collection[int]) -> None:
    """Kill these children, the members of their sessions, and the descendants of both.

    Only a daemon escapes, by leaving its session and its parent.
    """
    for _ in range(_KILL_ROUNDS if children else 0):
        doomed = _families(children)
        # A child that saw its program die could still report the job as done.
        in_order = sorted(doomed, key=lambda pid: pid not in children)
        for pid in *in_order, *(-child for child in children):
            with suppress(ProcessLookupError, PermissionError):
                os.kill(pid, signal.SIGKILL)
        if doomed <= set(children):
            return


def _families(leaders: Collection[int]) -> set[int]:
    offspring, found = defaultdict(list), []
    for pid in numbers_in("/proc"):
        status = read(f"/proc/{pid}/stat").rpartition(")")[2].split(maxsplit=4)
        if status and status[0] != "Z":
            offspring[int(status[1])].append(pid)
            if pid in leaders or int(status[3]) in leaders:
                found.append(pid)
    for pid in found:
        found += offspring.pop(pid, ())
    return set(found)


def mark_descendants() -> None:
    """Let `collect_orphans` know the processes that this child's jobs start."""
    if sys.platform == "linux":
        with suppress(ValueError, OSError):  # the hard limit is lower
            hard = resource.getrlimit(_RLIMIT_LOCKS)[1]
            resource.setrlimit(_RLIMIT_LOCKS, (_MARK + os.getpid(), hard))


def _comes_from_a_job(pid: int) -> bool:
    limit = re.search(r"^Max file locks +(\d+)", read(f"/proc/{pid}/limits"), re.MULTILINE)
    child = int(limit[1]) - _MARK if limit else 0
    return 0 < child <= _MOST_PIDS and child != pid


def collect_orphans() -> None:
    """As process 1 of a container, collect the processes that jobs' programs have left behind.

    What this process starts stays in its session or leads another, so its exit code is left alone.
    A job's daemon leads a session too, but it has its child's mark.
    """
    if os.getpid() != 1:
        return
    own_session = os.getsid(0)
    for pid in numbers_in("/proc"):
        with suppress(OSError):  # it has gone, or has another parent
            session = os.getsid(pid)
            if session != own_session and (session != pid or _comes_from_a_job(pid)):
                os.waitpid(pid, os.WNOHANG)


def waking_threads(pid: int) -> set[int]:
    """Return the threads that might wake another, while no call to the cluster is unanswered."""
    return {
        thread
        for thread in numbers_in(f"/proc/{pid}/task")
        if not read(f"/proc/{pid}/task/{thread}/comm").startswith(_BYSTANDERS)
    }


def waiting_mark(pid: int, threads: Collection[int]) -> list[str] | None:
    """Return None unless each thread waits, with no time limit, for another of its process.

    The mark changes whenever one of them runs. So two equal marks of all threads show a deadlock.
    """
    mark = []
    for thread in sorted(threads):
        call = read(f"/proc/{pid}/task/{thread}/syscall").split()
        if len(call) < 5 or call[0] != _FUTEX:
            return None
        if int(call[2], 16) & ~_REALTIME_FLAG not in _PRIVATE_WAITS or int(call[4], 16):
            return None
        status = read(f"/proc/{pid}/task/{thread}/status").splitlines()
        mark += [line for line in status if "ctxt_switches" in line]
    return mark or None
