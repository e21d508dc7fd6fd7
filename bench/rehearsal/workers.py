"""One machine's worker processes."""

from __future__ import annotations

import multiprocessing
import random
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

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
_ENDING_SECONDS = 15


class Plan(NamedTuple):
    """What one machine's workers do. The moments are seconds of the run, and may be infinite."""

    folder: Path
    job_time: float
    break_at: float
    kill_at: float


class BadMolecule(Exception):
    """The fault of a job, on any machine."""


class BrokenProgram(Exception):
    """The fault of a machine, with any job."""


class Worker:
    """What a worker's child keeps from job to job."""

    def __init__(
        self, space: shardline.Space, number: int, start: float, connected: float, plan: Plan
    ) -> None:
        self._space, self._number, self._plan = space, number, plan
        self._log = Recorder(plan.folder, number, start)
        self._log.begin(connected)
        self._breaks_at = start + plan.break_at
        self._random = random.Random(number)
        self._notes = 0
        self._has_started = False

    def do(self, job: WorkJob) -> None:
        """Do one job. All the time from the end of its work to the next job counts as lost."""
        _, number, smiles, _ = job.tuple
        if time.time() >= self._breaks_at:
            self._log.record(Kind.BROKEN, number)
            raise BrokenProgram
        self._note_start(job)
        if campaign.is_bad(number):
            raise BadMolecule(smiles)
        key = number % campaign.PARAMETERS
        self._expect(job.reads[0][2] == key / 8 and smiles == campaign.molecule(number), number)
        if number % campaign.COUNTER_EVERY == 0:
            self._count()
        if number % campaign.NOTE_EVERY == 0:
            self._swap_notes(number)

        time.sleep(self._plan.job_time * min(self._random.lognormvariate(-0.5, 1), LONGEST_JOB))
        scores = [campaign.score(number, pose) for pose in range(campaign.RESULTS_PER_JOB)]
        self._log.begin()

        best = ("best", min(scores))
        job.out_many(("result", number, pose, score) for pose, score in enumerate(scores))
        job.update(shardline.keep_min(campaign.BEST, 1, best, initial=best))

    def _note_start(self, job: WorkJob) -> None:
        number = job.tuple[1]
        self._log.record(Kind.NEXT if self._has_started else Kind.FIRST, number)
        self._has_started = True
        if job.priority:
            self._log.record(Kind.URGENT, number)
        if job.failures:
            self._log.record(Kind.RETRIED, number)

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


def _work(connect: Connect, number: int, schedule: Schedule, plan: Plan) -> None:
    def note_finish(finish: Finish) -> None:
        log.begin()
        log.record(Kind.LOST if finish.error else Kind.STORED, finish.tuple[1])

    campaign.sleep_until(schedule.start)
    log = Recorder(plan.folder, number, schedule.start)
    with connect() as space:
        log.record(Kind.CONNECT)
        over = threading.Event()
        timer = threading.Timer(schedule.start + schedule.duration - time.time(), over.set)
        timer.start()
        try:
            space.work(
                lambda job: job.state.do(job),
                *campaign.JOB,
                setup=partial(Worker, space, number, schedule.start, time.monotonic(), plan),
                reads=[("parameter", shardline.field(3), float)],
                progress=False,
                on_finish=note_finish,
                stop_event=over,
            )
        except shardline.WorkerFailing:
            log.begin()
            log.record(Kind.GAVE_UP)
        finally:
            timer.cancel()


def share(machine: int, machines: int, workers: int) -> range:
    """Return the numbers of the workers that one machine runs."""
    return range(machine * workers // machines, (machine + 1) * workers // machines)


def launch(connect: Connect, machine: int, numbers: range, plan: Plan) -> None:
    """Run this machine's workers to the end, then send their records."""
    folder = plan.folder
    folder.mkdir(parents=True)
    with connect() as space:
        schedule = campaign.wait_for_schedule(space)
    fork = multiprocessing.get_context("fork")
    workers = {n: fork.Process(target=_work, args=(connect, n, schedule, plan)) for n in numbers}
    for worker in workers.values():
        worker.start()

    if plan.kill_at < schedule.duration:
        campaign.sleep_until(schedule.start + plan.kill_at)
        for number in [n for n in workers if n % KILL_EVERY == 0 and workers[n].is_alive()]:
            victim = workers.pop(number)
            victim.kill()
            victim.join()
            Recorder(folder, number, schedule.start).record(Kind.KILLED)

    # A worker that hangs counts as crashed, and must not keep the others' records from the check.
    deadline = schedule.start + schedule.duration + LONGEST_JOB * plan.job_time + _ENDING_SECONDS
    for worker in workers.values():
        worker.join(max(0.0, deadline - time.time()))
        worker.kill()
        worker.join()
    crashed = sum(worker.exitcode != 0 for worker in workers.values())
    with connect() as space:
        records.send(space, folder, machine, crashed)
