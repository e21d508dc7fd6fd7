"""One machine's worker processes."""

from __future__ import annotations

import multiprocessing
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import campaign
import records
from campaign import Schedule
from records import Kind, Recorder

import shardline
from shardline import Finish, WorkJob  # loaded once here, and not by each worker as the run starts

Connect = Callable[[], shardline.Space]

# Job lengths are log-normal, and cut off at this many times their mean.
LONGEST_JOB = 15
KILL_EVERY = 10
# One worker in so many makes a call for each step, so that claims and finishes can be timed.
CALLER_EVERY = 19


class Worker:
    def __init__(self, space: shardline.Space, number: int, log: Recorder, job_time: float) -> None:
        self._space, self._number, self._log, self._job_time = space, number, log, job_time
        self._random = random.Random(number)
        self._notes = 0

    def run(self, end: float) -> None:
        if self._number % CALLER_EVERY == 0:
            while time.time() < end:
                self._do_with_calls()
            return
        over = threading.Event()
        threading.Timer(end - time.time(), over.set).start()
        self._log.begin()
        self._space.work(
            self._do_in_loop,
            *campaign.JOB,
            reads=[("parameter", shardline.field(3), float)],
            progress=False,
            on_finish=self._note_finish,
            stop_event=over,
        )

    def _do_in_loop(self, job: WorkJob) -> None:
        self._log.record(Kind.NEXT, job.tuple[1])
        _add_results(job, self._do(job.tuple, job.reads[0]))

    def _note_finish(self, finish: Finish) -> None:
        self._log.begin()
        self._log.record(Kind.LOST if finish.error else Kind.STORED, finish.tuple[1])

    def _do_with_calls(self) -> None:
        self._log.begin()
        job = self._space.claim(*campaign.JOB)
        self._log.record(Kind.CLAIM, job.tuple[1])
        try:
            with job:
                parameter = self._space.read("parameter", job.tuple[3], float)
                self._log.record(Kind.READ, job.tuple[1])
                _add_results(job, self._do(job.tuple, parameter))
        except shardline.ClaimLost:
            self._log.record(Kind.LOST, job.tuple[1])
        else:
            self._log.record(Kind.FINISH, job.tuple[1])

    def _do(self, fields: tuple[Any, ...], parameter: tuple[Any, ...]) -> list[float]:
        """Do the job's work. All the time from its end to the next job's start counts as lost."""
        _, number, smiles, _ = fields
        key = number % campaign.PARAMETERS
        self._expect(parameter[2] == key / 8 and smiles == campaign.molecule(number), number)
        if number % campaign.COUNTER_EVERY == 0:
            self._count()
        if number % campaign.NOTE_EVERY == 0:
            self._swap_notes(number)

        time.sleep(self._job_time * min(self._random.lognormvariate(-0.5, 1), LONGEST_JOB))
        scores = [campaign.score(number, pose) for pose in range(campaign.RESULTS_PER_JOB)]
        self._log.begin()
        return scores

    def _count(self) -> None:
        """Take the counter and put it back, under a claim because this worker may be killed."""
        counter = self._space.claim(*campaign.COUNTER, lease=2)
        count = counter.tuple[1]
        self._log.record(Kind.COUNTER_TAKE, count)
        with counter:
            counter.out("counter", count + 1)
        self._log.record(Kind.COUNTER_PUT, count)

    def _swap_notes(self, job: int) -> None:
        """Everyone writes a note before taking one, so there always is one to take."""
        self._notes += 1
        note = self._number << 32 | self._notes
        self._space.out(f"note{job % campaign.NOTE_NAMES}", note, True)
        self._log.record(Kind.NOTE_OUT, note)
        take = self._space.take if job % 2 else self._space.try_take
        taken = take(*campaign.NOTE)
        if taken is not None:
            self._log.record(Kind.OPEN_TAKE, taken[1])
        absent = self._space.try_read(*campaign.ABSENT)
        self._log.record(Kind.OPEN_PROBE)
        self._expect(taken is not None and absent is None, job)

    def _expect(self, right: bool, job: int) -> None:
        if not right:
            self._log.record(Kind.WRONG, job)


def _add_results(job: shardline.Job | WorkJob, scores: list[float]) -> None:
    number, best = job.tuple[1], ("best", min(scores))
    job.out_many(("result", number, pose, score) for pose, score in enumerate(scores))
    job.update(shardline.keep_min(campaign.BEST, 1, best, initial=best))


def _work(connect: Connect, number: int, folder: Path, schedule: Schedule, job_time: float) -> None:
    multiprocessing.set_start_method("fork", force=True)
    campaign.sleep_until(schedule.start)
    log = Recorder(folder, number, schedule.start)
    with connect() as space:
        log.record(Kind.CONNECT)
        Worker(space, number, log, job_time).run(schedule.start + schedule.duration)


def launch(
    connect: Connect, machine: int, count: int, folder: Path, job_time: float, kill_at: float | None
) -> None:
    """Run this machine's workers to the end, then send their records."""
    folder.mkdir(parents=True)
    with connect() as space:
        schedule = campaign.wait_for_schedule(space)
    fork = multiprocessing.get_context("fork")
    workers = {
        number: fork.Process(target=_work, args=(connect, number, folder, schedule, job_time))
        for number in range(machine * count, (machine + 1) * count)
    }
    for worker in workers.values():
        worker.start()

    if kill_at is not None:
        campaign.sleep_until(schedule.start + kill_at)
        for number in [n for n in workers if n % KILL_EVERY == 0 and workers[n].is_alive()]:
            victim = workers.pop(number)
            victim.kill()
            victim.join()
            Recorder(folder, number, schedule.start).record(Kind.KILLED)

    for worker in workers.values():
        worker.join()
    crashed = sum(worker.exitcode != 0 for worker in workers.values())
    with connect() as space:
        records.send(space, folder, machine, crashed)
