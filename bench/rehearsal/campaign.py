"""The tuples of the rehearsal, and the answers that follow from a job's number alone."""

from __future__ import annotations

import random
import time
from typing import Any, BinaryIO, NamedTuple

import shardline

JOB = ("job", int, str, int)  # its number, its molecule and its parameter's key
PARAMETERS = 1000
RESULT = ("result", int, int, float)
RESULTS_PER_JOB = 22
BEST = ("best", float)
COUNTER = ("counter", int)
# Notes have many names, so that they lie on many shards and only an open pattern finds them all.
NOTE = (str, int, bool)
NOTE_NAMES = 64
ABSENT = (str, bool, bool)
START = ("start", float, float)

# One job in so many also has this chore.
COUNTER_EVERY = 199
NOTE_EVERY = 47
# One job in so many is bad: it fails on every machine, and is parked after its tries.
BAD_EVERY, FIRST_BAD = 50_021, 500
TRIES = 5
URGENT_PRIORITY = 5

# Claim, read and finish; each result written and taken; the best score as a take and an out.
OPERATIONS_PER_JOB = 3 + 2 * RESULTS_PER_JOB + 2

_ROWS_PER_WRITE = 10_000
_FRAGMENTS = ("C", "CC", "N", "O", "C(=O)", "C(F)", "c1ccccc1", "C1CCNCC1", "S", "C(C)")
_random = random.Random(0)
MOLECULES = ["".join(_random.choices(_FRAGMENTS, k=8)) for _ in range(9973)]


class Schedule(NamedTuple):
    """When all workers begin, as calendar time, and for how many seconds they claim jobs."""

    start: float
    duration: float

    def second(self, moment: float) -> float:
        """Turn a Unix time into a second of the run, and leave a second of the run as it is."""
        return moment - self.start if moment > self.start / 2 else moment


def molecule(job: int) -> str:
    return MOLECULES[job % len(MOLECULES)]


def score(job: Any, pose: Any) -> Any:
    """Works alike on ints and on NumPy arrays of int64, and is exact."""
    return (job * 2654435761 + pose * 40503) % 1000000007 / -1024


def is_bad(job: Any) -> Any:
    """Works alike on ints and on NumPy arrays."""
    return job % BAD_EVERY == FIRST_BAD


def write_jobs(file: BinaryIO, jobs: range) -> None:
    file.write(b"id,smiles,key\n")
    for offset in range(0, len(jobs), _ROWS_PER_WRITE):
        chunk = jobs[offset : offset + _ROWS_PER_WRITE]
        file.write("".join([f"{n},{molecule(n)},{n % PARAMETERS}\n" for n in chunk]).encode())


def begin(space: shardline.Space, duration: float) -> Schedule:
    """Write the shared tuples, then the one that every launcher waits for."""
    space.out_many(("parameter", n, n / 8) for n in range(PARAMETERS))
    space.out("counter", 0)
    schedule = Schedule(time.time() + 2, duration)
    space.out("start", *schedule)
    return schedule


def wait_for_schedule(space: shardline.Space) -> Schedule:
    _, start, duration = space.read(*START)
    return Schedule(start, duration)


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))
