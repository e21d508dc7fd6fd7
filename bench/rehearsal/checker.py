"""Holds the workers' records, the collected results and the bag against each other."""

from __future__ import annotations

import itertools
from pathlib import Path
from typing import Any

import bag
import campaign
import collector
import numpy as np
import records
from numpy.typing import NDArray
from records import Kind

import shardline

Array = NDArray[Any]

_CHUNK = 1 << 20
# A worker that still starts jobs this long after one has ended should have had that one's answer.
_FINISH_SECONDS = 5.0


def fetch_records(space: shardline.Space) -> Array:
    data = b"".join(part for _, part in space.scan(*records.RECORDS))
    return np.frombuffer(data, records.COLUMNS)


class Checker:
    def __init__(self, space: shardline.Space, log: Array, jobs: int) -> None:
        self.passed = True
        self._space, self._log, self._jobs = space, log, jobs
        self._killed = log["worker"][log["kind"] == Kind.KILLED]
        # A killed worker may have died between a request and its record, during its last job.
        claims = log[np.isin(log["kind"], records.STARTS)]
        self._started = claims["value"]
        doomed = claims[np.isin(claims["worker"], self._killed)]
        last = dict(zip(doomed["worker"].tolist(), doomed["value"].tolist(), strict=True))
        self._interrupted = np.array(list(last.values()), np.int64)
        finishes = log[log["kind"] == Kind.STORED]
        self._finished = finishes["value"]
        answered = finishes[np.isin(finishes["worker"], self._killed)]
        pending = [_pending_at_kill(worker, doomed, answered) for worker in last]
        self._unanswered = np.concatenate((self._interrupted, *pending))

    def check(self, results: Path, machines: int, urgent: int, flags: list[str]) -> None:
        """The last `urgent` jobs had a priority. flags lead `shardline` to the same space."""
        self._check_workers(machines)
        done = self._check_results(results)
        self._check_finishes(done)
        self._check_counter()
        self._check_notes()
        parked = self._check_parked()
        self._check_urgent(np.arange(self._jobs - urgent, self._jobs), done)
        self._check_bag(done, parked, flags)

    def _check_workers(self, machines: int) -> None:
        crashed = {machine: count for _, machine, count in self._space.scan(*records.MACHINE)}
        print(f"{len(self._values(Kind.CONNECT))} workers, {len(self._killed)} killed")
        self._none("machines that did not report", set(range(machines)) - set(crashed))
        self._none("machines where a worker crashed", [m for m in crashed if crashed[m]])
        broken, gave_up = self._workers(Kind.BROKEN), self._workers(Kind.GAVE_UP)
        failures = len(self._values(Kind.BROKEN))
        print(f"{len(broken)} broken workers failed {failures} jobs, and {len(gave_up)} gave up")
        self._none("healthy workers that gave up", np.setdiff1d(gave_up, broken))
        self._none("jobs that met a wrong answer", self._values(Kind.WRONG))
        self._none("jobs taken from a live worker", self._values(Kind.LOST))

    def _check_results(self, path: Path) -> Array:
        """Return which jobs have results. Each must have each of its poses exactly once."""
        rows = np.memmap(path, collector.ROW, "r")
        counts, poses = np.zeros(self._jobs, np.uint32), np.zeros(self._jobs, np.uint32)
        wrong: list[int] = []
        for first in range(0, len(rows), _CHUNK):
            chunk = rows[first : first + _CHUNK]
            job, pose = chunk["job"].astype(np.int64), chunk["pose"].astype(np.uint32)
            wrong.extend(job[chunk["score"] != campaign.score(job, pose.astype(np.int64))])
            np.add.at(counts, job, np.uint32(1))
            np.bitwise_or.at(poses, job, np.uint32(1) << pose)
        done: Array = counts > 0
        whole = (counts == campaign.RESULTS_PER_JOB) & (poses == 2**campaign.RESULTS_PER_JOB - 1)
        print(f"{len(rows)} results of {done.sum()} jobs")
        self._none("jobs with a wrong score", wrong)
        self._none("jobs with a missing or repeated result", np.flatnonzero(done & ~whole))
        self._none("results left behind", list(self._space.scan(*campaign.RESULT)))
        best = list(self._space.scan(*campaign.BEST))
        self._holds(f"the best score is right: {best}", best == [("best", rows["score"].min())])
        return done

    def _check_finishes(self, done: Array) -> None:
        finished, again = self._finished, _repeats(self._started)
        again = again[~campaign.is_bad(again)]
        print(f"{len(self._started)} starts, {len(finished)} finishes, {len(again)} jobs run again")
        self._none("jobs finished twice", _repeats(finished))
        self._none("finished jobs with no results", finished[~done[finished]])
        unexplained = done.copy()
        unexplained[finished] = unexplained[self._unanswered] = False
        self._none("results that nobody finished", np.flatnonzero(unexplained))
        self._none("jobs run again with no kill", np.setdiff1d(again, self._unanswered))

    def _check_counter(self) -> None:
        counters = [count for _, count in self._space.scan(*campaign.COUNTER)]
        self._holds(f"there is one counter: {counters}", len(counters) == 1)
        put = self._values(Kind.COUNTER_PUT)
        unsure = np.sum(self._interrupted % campaign.COUNTER_EVERY == 0)
        self._none("counts put back twice", _repeats(put))
        self._holds(f"it agrees with {len(put)} turns", 0 <= sum(counters) - len(put) <= unsure)

    def _check_notes(self) -> None:
        written, taken = self._values(Kind.NOTE_OUT), self._values(Kind.OPEN_TAKE)
        left = np.array([note for _, note, _ in self._space.scan(*campaign.NOTE)], np.int64)
        found = np.concatenate((taken, left))
        unsure = np.sum(self._interrupted % campaign.NOTE_EVERY == 0)
        odd = len(np.setxor1d(written, found))
        self._none("notes found twice", _repeats(found))
        self._holds(f"{odd} of {len(written)} notes unrecorded, by killed workers", odd <= unsure)

    def _check_parked(self) -> Array:
        """Return the parked jobs. They must be the bad ones that have used up their tries."""
        parked = np.array([job.tuple[1] for job in self._space.parked(*campaign.JOB)], np.int64)
        bad, runs = np.unique(self._started[campaign.is_bad(self._started)], return_counts=True)
        retried = np.unique(self._values(Kind.RETRIED))
        healthy = retried[~campaign.is_bad(retried)]
        print(
            f"{len(parked)} parked of {len(bad)} bad jobs; {len(healthy)} healthy jobs lost a try"
        )
        self._none("healthy jobs parked", parked[~campaign.is_bad(parked)])
        used_up = np.setdiff1d(bad[runs >= campaign.TRIES], self._interrupted)
        self._none("bad jobs not parked after their tries", np.setdiff1d(used_up, parked))
        blamed = np.concatenate((self._values(Kind.BROKEN), self._unanswered))
        self._none("healthy jobs that lost a try with no cause", np.setdiff1d(healthy, blamed))
        return parked

    def _check_urgent(self, urgent: Array, done: Array) -> None:
        seen = self._values(Kind.URGENT)
        healthy = urgent[~campaign.is_bad(urgent)]
        self._none("urgent jobs not done", healthy[~done[healthy]])
        self._none("jobs with the wrong priority", np.setxor1d(urgent, seen))

    def _check_bag(self, done: Array, parked: Array, flags: list[str]) -> None:
        """Every job is either done, parked or in the bag, once and unchanged."""
        counts = self._space.count(*campaign.JOB)
        self._holds(f"none is claimed: {counts}", counts.claimed == 0)
        places = done.astype(np.uint32)
        np.add.at(places, parked, np.uint32(1))
        changed: list[int] = []
        for jobs, wrong in bag.read(flags):
            changed += wrong
            np.add.at(places, jobs, np.uint32(1))
        self._none("jobs changed", changed)
        self._none("jobs lost", np.flatnonzero(places == 0))
        self._none("jobs in two places", np.flatnonzero(places > 1))

    def _values(self, kind: Kind) -> Array:
        values: Array = self._log["value"][self._log["kind"] == kind]
        return values

    def _workers(self, kind: Kind) -> Array:
        return np.unique(self._log["worker"][self._log["kind"] == kind])

    def _none(self, what: str, found: Any) -> None:
        examples = ", ".join(map(str, itertools.islice(found, 5)))
        self._holds(f"{len(found)} {what}" + (examples and f": {examples}"), len(found) == 0)

    def _holds(self, claim: str, right: Any) -> None:
        print("ok  " if right else "FAIL", claim, flush=True)
        self.passed &= bool(right)


def _pending_at_kill(worker: int, starts: Array, finishes: Array) -> Array:
    """Return a killed worker's earlier jobs whose finishes may still have been on their way."""
    own = starts[starts["worker"] == worker]
    began = own["at"] + own["wait"]
    # Each job had ended when the next began.
    recent = own["value"][:-1][began[1:] > began[-1:] - _FINISH_SECONDS]
    return np.setdiff1d(recent, finishes["value"][finishes["worker"] == worker])


def _repeats(values: Array) -> Array:
    distinct, counts = np.unique(values, return_counts=True)
    return distinct[counts > 1]
