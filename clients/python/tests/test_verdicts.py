"""Plays the campaigns of verdicts.json against the rules of a loop, on a simulated clock."""

import json
import math
import random
from dataclasses import dataclass
from pathlib import Path

import pytest

from shardline._jobs.evidence import Evidence, Failure
from shardline._jobs.fatal import Fatal
from shardline._jobs.health import Health, Verdict
from shardline._requests.operations import Counts

SCENARIOS = json.loads((Path(__file__).parents[3] / "testdata/scenarios/verdicts.json").read_text())


@dataclass(eq=False)
class Job:
    is_bad: bool
    is_urgent: bool
    failures: int = 0
    mark: tuple = (0, 0)
    due_at: float = 0


@dataclass
class Worker:
    terms: dict
    health: Health
    ran: int = 0
    finished: int = 0
    held: int = 0
    ending: str = ""


@dataclass(eq=False)
class Slot:
    worker: Worker
    free_at: float
    holding: Job | None = None
    fails: bool = False
    started_at: float = 0


class Campaign:
    def __init__(self, scenario, seed):
        self.scenario, self.random = scenario, random.Random(seed)
        self.bag = [
            Job("bad" in run, "urgent" in run, due_at=run.get("due_ms", 0) / 1000)
            for run in scenario["jobs"] * scenario.get("repeats", 1)
            for _ in range(run.get("good") or run["bad"])
        ]
        self.tries = scenario.get("tries", 5)
        self.has_urgent = any(job.is_urgent for job in self.bag)
        # The idle slots, in the order in which they began to wait.
        self.waiters, self.now = {}, 0
        self.workers = [
            Worker(terms, Health(terms.get("slots", 1)))
            for terms in scenario["workers"]
            for _ in range(terms["count"])
        ]
        self.slots = [
            Slot(worker, (worker.terms.get("starts_ms", 0) + n) / 1000)
            for worker in self.workers
            for n in range(worker.terms.get("slots", 1))
        ]
        self.parked, self.delayed, self.claimed, self.healthy_charged = [], set(self.bag), 0, 0

    def play(self):
        for _ in range(1_000_000):
            if not (self.bag or self.claimed) or not (slot := self.next_slot()):
                return
            self.now = slot.free_at
            (self.end if slot.holding else self.claim)(slot)
        pytest.fail("the campaign never ends")

    def next_slot(self):
        """A job that becomes due goes to the first waiter."""
        self.waiters = {slot: None for slot in self.waiters if not slot.worker.ending}
        alive = (slot for slot in self.slots if slot.holding or not slot.worker.ending)
        busy = (slot for slot in alive if slot not in self.waiters)
        slot = min(busy, key=lambda each: each.free_at, default=None)
        if self.waiters and self.bag:
            due_at = max(self.now, min(job.due_at for job in self.bag))
            if slot is None or due_at <= slot.free_at:
                slot = next(iter(self.waiters))
                slot.free_at = due_at
                del self.waiters[slot]
        return slot

    def claim(self, slot):
        scenario, worker, now = self.scenario, slot.worker, slot.free_at
        urgent = (job for job in self.bag if job.is_urgent and job.due_at <= now)
        job = next(urgent, None) if self.has_urgent else None
        job = job or next((job for job in self.bag if job.due_at <= now), None)
        millis = scenario.get("fail_ms", 10)
        if job is not None:
            self.bag.remove(job)
            self.claimed += 1
            worker.held += 1
            begins, ends = scenario.get("outage_ms", (0, 0))
            is_broken = worker.finished >= worker.terms.get("breaks_after", math.inf)
            slot.holding, slot.started_at = job, now
            slot.fails = job.is_bad or is_broken or begins <= 1000 * now < ends
            millis = millis if slot.fails else scenario.get("job_ms", 1000)
            is_whole = "same_lengths" in scenario or (slot.fails and "gives_up" in scenario)
            millis *= 1 if is_whole else self.random.uniform(0.5, 1)
            slot.fails |= 1000 * now + millis > scenario.get("crash_ms", math.inf)
            slot.free_at += millis / 1000
        else:
            self.waiters[slot] = None

    def end(self, slot):
        worker, job, seconds = slot.worker, slot.holding, slot.free_at - slot.started_at
        if slot.fails:
            facts = job.failures == 0, job.failures == self.tries - 1, job.is_urgent
            self.fail(slot, job, Failure(job, seconds, *facts, slot.started_at, *job.mark))
        else:
            worker.health.note_finish(slot.started_at, seconds, job, job.mark[0])
            worker.finished += 1
        slot.holding = None
        worker.held -= 1
        worker.ran += 1
        self.claimed -= 1
        if worker.ran == worker.terms.get("killed_after_runs"):
            worker.ending = "killed"

    def fail(self, slot, job, failure):
        worker = slot.worker
        health, now, verdict = worker.health, slot.free_at, Verdict.CHARGE
        doubt, streak_id = health.note_failure(failure), health.streak_id
        aside, waiters = 0, sum(each.worker is not worker for each in self.waiters)
        if restart := worker.terms.get("restarts_ms"):
            worker.health = Health(1)
            slot.free_at += restart / 1000
            counts = self.count(now)
            oldest = max(now - each.started_at for each in self.slots if each.holding)
            finished = sum(w.finished for w in self.workers)
            fatal = Fatal(job.mark[0], now - job.mark[1], job.failures, failure.seconds, finished)
            streak_id = fatal.judge(counts, 1 + len(self.delayed), waiters, oldest)
            if doubt and streak_id and not health.has_finished:
                verdict = Verdict.PASS_OVER
                aside = fatal.delay_seconds(streak_id) if job.is_urgent else 0
        elif doubt:
            counts = self.count(now)
            held, oldest = worker.held + len(self.delayed), 0
            if health.needs_oldest_run(counts, held, now):
                oldest = max(now - each.started_at for each in self.slots if each.holding)
            others_wait = waiters > 0 and counts.claimed <= held
            verdict = health.judge(doubt, counts, held, others_wait, now, oldest)
        job.due_at = now + max(aside, health.delay_seconds(job) if job.is_urgent else 0)
        if verdict is not Verdict.CHARGE:
            if streak := health.evidence.note_passed_over(job, streak_id):
                job.mark = streak, now
            slot.free_at += health.pause_seconds(doubt, counts)
            worker.ending = "stopped" if verdict is Verdict.STOP else ""
            self.bag.append(job)
        else:
            self.healthy_charged += not job.is_bad
            job.due_at = max(job.due_at, now + 0.2 * 2**job.failures)
            job.failures += 1
            if job.failures == self.tries:
                self.parked.append(job)
                self.healthy_charged -= 0 if job.is_bad else self.tries
                return
            self.bag.insert(0, job)
        self.delayed.add(job)

    def count(self, now):
        self.delayed = {job for job in self.delayed if job.due_at > now}
        parked = len(self.parked) + self.scenario.get("parked_before", 0)
        counts = Counts(len(self.bag) - len(self.delayed), self.claimed + len(self.delayed), parked)
        counts.delayed = len(self.delayed)
        return counts

    def ending(self, worker):
        health, counts = worker.health, self.count(float("inf"))
        if worker.ending or health.is_disproved(counts):
            return worker.ending or "stopped"
        return "done"


@pytest.mark.parametrize("scenario", SCENARIOS, ids=lambda scenario: scenario["name"])
@pytest.mark.parametrize("seed", range(2))
def test_verdicts(scenario, seed):
    campaign = Campaign(scenario, seed)
    campaign.play()
    endings = [campaign.ending(worker) for worker in campaign.workers]
    outcome = {
        "finished": sum(worker.finished for worker in campaign.workers),
        "parked": len(campaign.parked),
        "stopped": endings.count("stopped"),
    }
    for what, (least, most) in scenario["expect"].items():
        assert least <= outcome[what] <= most, outcome
    assert campaign.healthy_charged <= scenario.get("most_charged", 3 * max(1, outcome["stopped"]))


def test_only_a_job_that_started_later_is_evidence_against_a_failed_one():
    evidence, failure = Evidence(), Failure("bad", 1, True, False, False, started_at=60)
    assert not evidence.note_failure(failure)
    evidence.note_success(50, 100, "earlier", 0)
    assert not evidence.note_failure(failure)
    evidence.note_success(70, 100, "later", 0)
    assert evidence.note_failure(failure)
