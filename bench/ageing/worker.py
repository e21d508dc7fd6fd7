"""A Python worker of the ageing run. Its arguments are the bag and the number of processes."""

import os
import signal
import sys
import threading
import time

import shardline

PARTS, STEPS = 4, 8
TOTAL = sum(range(STEPS + 1))


def write_results(job: shardline.WorkJob, total: int) -> None:
    for part in range(PARTS):
        job.out("result", job.tuple[0], job.tuple[1], part, total + job.tuple[1])


def quick(job: shardline.WorkJob) -> None:
    time.sleep(0.02)
    write_results(job, TOTAL)


def saving(job: shardline.WorkJob) -> None:
    """Saves after each step. Odd jobs have a state of 1 kB, and even ones of 100 kB."""
    step, total = map(int, (job.saved or b"0 0").split()[:2])
    while step < STEPS:
        time.sleep(1.5)
        step, total = step + 1, total + step + 1
        job.save(b"%d %d " % (step, total) + os.urandom(1000 if job.tuple[1] % 2 else 100_000))
    write_results(job, total)


if __name__ == "__main__":
    bag, processes = sys.argv[1], int(sys.argv[2])
    notice = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: notice.set())
    function = {"quick": quick, "saving": saving}[bag]
    shardline.connect().work(function, bag, int, processes=processes, stop_event=notice, grace=5)
