"""The ways in which working ahead has gone wrong in other systems, each as a test."""

import asyncio
import ctypes
import itertools
import multiprocessing
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from unittest.mock import Mock

import pytest

import shardline
from shardline._jobs import claims
from shardline._jobs.reads import Reads
from shardline._requests import operations
from shardline._requests.fields import encode_pattern, encode_tuple
from shardline._transport import wire
from shardline._transport.link import Link
from shardline._work import depth, reports
from shardline._work.depth import Depth
from shardline._work.finisher import Finisher
from shardline._work.own_calls import OwnCalls
from shardline._work.queue import JobQueue
from shardline._work.supervisor import Supervisor
from support import eventually

JOB = ("job", int)
FORK = multiprocessing.get_context("fork")


def load(space, count):
    space.out_many(("job", n) for n in range(count))


def note(job):
    job.out("result", job.tuple[1])


def results(space):
    return sorted(number for _, number in space.scan("result", int))


@contextmanager
def working(space, function, **options):
    """Run a loop on another thread, until it ends or the block does."""
    own = shardline.connect(space._client.target.addresses, space=space.name)
    with ThreadPoolExecutor() as threads, own:
        loop = threads.submit(own.work, function, *JOB, **options)
        yield loop
    with suppress(shardline.Closed):
        loop.result()


class Gate:
    """Holds up one job, and records which jobs start."""

    def __init__(self, number):
        self.number = number
        self._reached, self._opened = FORK.Semaphore(0), FORK.Semaphore(0)
        self._starts = FORK.RawArray("i", 20_000)

    def __call__(self, job):
        self._starts[job.tuple[1]] += 1
        if job.tuple[1] == self.number and self._starts[self.number] == 1:
            self._reached.release()
            self._opened.acquire()
        note(job)

    def await_job(self):
        assert self._reached.acquire(timeout=30)

    def open(self):
        self._opened.release()

    def started(self):
        return [number for number, times in enumerate(self._starts) if times]


@pytest.fixture
def stuck_on(monkeypatch):
    """The jobs on which a loop has been stuck, with no other job held, asked for or wanted.

    A count cannot tell that from the moment between a hand-back and the claim that replaces it.
    """

    def watch(supervisor):
        now = time.monotonic()
        advance(supervisor)
        finisher, patience = supervisor._finisher, supervisor._depth._lasting(depth._STUCK_GAPS)
        if (
            len(finisher.held) == 1
            and not finisher.asked
            and now > supervisor._last_start + patience
        ):
            numbers.update(job.claimed.fields[1] for job in supervisor._active.values())

    numbers, advance = set(), Supervisor._advance
    monkeypatch.setattr(Supervisor, "_advance", watch)
    return numbers


def settles(proxy):
    return [request for request in list(proxy.requests.queue) if request.get("op") == wire.SETTLE]


def test_short_jobs_travel_in_batches(behind_proxy, proxy, space):
    load(space, 5000)
    behind_proxy.work(note, *JOB, until_done=True)
    assert results(space) == list(range(5000))
    assert proxy.requests.qsize() < 2500


@pytest.mark.parametrize("options", [{"ahead": 0}, {"tries": 1}, {"max_age": 60}])
def test_working_ahead_can_be_off(behind_proxy, proxy, space, options):
    load(space, 50)
    behind_proxy.work(note, *JOB, until_done=True, **options)
    assert settles(proxy) == []


def test_a_cluster_of_version_1_gets_only_the_requests_that_it_knows(proxy, space):
    proxy.hidden.add("cluster_version")
    load(space, 100)
    with shardline.connect(proxy.address, space=space.name) as own:
        own.work(note, *JOB, processes=3, until_done=True)
    assert results(space) == list(range(100))
    assert settles(proxy) == []


def test_ahead_limits_the_unstarted_jobs(behind_proxy, proxy, space):
    load(space, 500)
    behind_proxy.work(note, *JOB, until_done=True, ahead=3)
    assert max(request.get("max", 1) for request in settles(proxy)) <= 3


def test_nothing_waits_behind_a_job_that_holds_the_interpreter_lock(space, stuck_on):
    def dock(job):
        if job.tuple[1] == 10_000:
            ctypes.PyDLL(None).sleep(600)
        note(job)

    load(space, 16_000)
    with working(space, dock):
        eventually(lambda: space.count("result", int).waiting == 10_000)
        eventually(lambda: 10_000 in stuck_on)
        assert space.count(*JOB) == (5999, 1, 0)
        returned = [job for _ in range(3) for job in space.claim_many(*JOB, limit=1000)]
        assert sorted(job.tuple[1] for job in returned) == list(range(10_001, 13_001))
        assert not any(job.failures or job._claimed.losses for job in returned)


def test_a_job_that_was_cancelled_or_taken_back_does_not_start(space, stuck_on):
    load(space, 3000)
    gate = Gate(1000)
    with working(space, gate, until_done=True) as loop:
        gate.await_job()
        eventually(lambda: 1000 in stuck_on)
        assert space.count(*JOB).claimed == 1
        assert len(space.try_take_many(*JOB, limit=5000)) == 1999
        gate.open()
        loop.result()
    assert gate.started() == list(range(1001))


def test_a_worker_that_was_cut_off_starts_none_of_its_lost_jobs(behind_proxy, proxy, space):
    load(space, 3000)
    gate, is_reachable = Gate(1000), threading.Event()
    with working(behind_proxy, gate, until_done=True, lease=1) as loop:
        gate.await_job()
        proxy.may_connect = is_reachable.is_set
        proxy.cut()
        eventually(lambda: space.count(*JOB).claimed == 0)
        assert space.try_take_many(*JOB, limit=5000)
        gate.open()
        is_reachable.set()
        loop.result()
    assert gate.started() == list(range(1001))
    assert 1000 not in results(space)


def test_a_paused_supervisor_s_child_starts_no_stale_job(space, spawn):
    load(space, 3000)
    worker = spawn("""
        import os, signal, time
        supervisor = os.getpid()
        def dock(job):
            if job.tuple[1] == 1000:
                os.kill(supervisor, signal.SIGSTOP)
                time.sleep(2)
                print("awake")
            job.out("result", job.tuple[1], job.reads[0][1])
        space.out("version", 1)
        space.work(dock, "job", int, reads=[("version", int)], until_done=True)
    """)
    space.read("result", 0, int)
    eventually(lambda: "T" in os.popen(f"ps -o stat= -p {worker.pid}").read())
    space.update(shardline.add(("version", int), 1, 1))
    assert worker.stdout.readline() == "awake\n"
    worker.send_signal(signal.SIGCONT)
    assert worker.wait() == 0
    versions = {n: version for _, n, version in space.scan("result", int, int)}
    assert {versions[n] for n in range(1001, 3000)} == {2}


def test_a_job_may_wait_for_the_result_of_one_behind_it(space):
    def dock(job):
        if job.tuple[1] == 1000:
            space.read("result", 1001)
        note(job)

    load(space, 3000)
    with working(space, dock, until_done=True) as first:
        space.read("result", 999)
        space.work(note, *JOB, until_done=True)
        first.result()
    assert results(space) == list(range(3000))


def test_a_job_may_take_the_one_behind_it(space):
    def dock(job):
        if job.tuple[1] == 1000:
            job.out("result", space.try_take("job", 1001)[1])
        note(job)

    load(space, 3000)
    space.work(dock, *JOB, until_done=True, tries=2)
    assert results(space) == list(range(3000))


def test_a_job_s_own_calls_see_what_earlier_jobs_wrote(space):
    def dock(job):
        if len(earlier) % 50 == 49:
            seen = space.try_read("result", earlier[-1]), space.try_read("sum", int)
            job.out("seen", seen == (("result", earlier[-1]), ("sum", len(earlier))))
        earlier.append(job.tuple[1])
        note(job)
        job.update(shardline.add(("sum", int), 1, 1, initial=("sum", 0)))

    earlier = []
    load(space, 1000)
    space.work(dock, *JOB, until_done=True)
    assert space.count("seen", True).waiting == 20


@pytest.mark.parametrize(
    ("pattern", "awaited"),
    [
        (("param", int), None),
        (("result", int, int), None),
        (("result", 5), reports.AWAITS_FINISHES),
        (("best", float), reports.AWAITS_FINISHES),
        (("job", 7), reports.AWAITS_BAG),
        ((str, int), reports.AWAITS_BAG),
    ],
)
def test_a_call_waits_only_for_what_it_could_match(pattern, awaited):
    seat, reporter = Mock(settled=0), Mock()
    calls = OwnCalls("default", encode_pattern(JOB), seat, reporter)
    best = shardline.keep_max(("best", float), 1, ("best", 1.0), initial=("best", 1.0))
    calls.report(reports.FINISHED, 1, 0.0, encode_tuple(("result", 1)), [best.message])
    sent = []
    reporter.send = lambda kind, *_: (sent.append(kind), setattr(seat, "settled", 2))
    calls.before_call(operations.probe("default", wire.RDP, pattern))
    assert sent == ([awaited] if awaited else [])


def test_results_that_are_not_stored_stay_bounded(behind_proxy, proxy, space):
    def dock(job):
        if job.tuple[1] >= 1000:
            with big_jobs.get_lock():
                big_jobs.value += 1
            job.out("big", bytes(1_000_000))
        note(job)

    def on_reply(reply):
        if big_jobs.value and not is_mended.is_set() and reply["seq"]:
            held.append(reply)
            return False
        return True

    big_jobs, is_mended, held = FORK.Value("i"), threading.Event(), []
    proxy.on_reply = on_reply
    load(space, 1060)
    space.out_many(("job", -1) for _ in range(3000))
    with working(behind_proxy, dock, until_done=True) as loop:
        eventually(lambda: held)
        proxy.await_pings(3)
        assert big_jobs.value <= 20
        is_mended.set()
        proxy.cut()
        loop.result()
    assert space.count("big", bytes).waiting == 60


def test_late_workers_get_jobs_at_once(space):
    def dock(job):
        if job.tuple[1] >= 1000:
            time.sleep(600)

    load(space, 1051)
    with working(space, dock):
        eventually(lambda: space.count(*JOB) == (50, 1, 0))
        assert len({space.claim(*JOB).tuple for _ in range(50)}) == 50


def test_reconnecting_loses_and_repeats_nothing(behind_proxy, proxy, space):
    def on_reply(_reply):
        if next(replies) % 7 == 6:
            proxy.cut()
        return True

    replies, gate = itertools.count(), Gate(-1)
    proxy.on_reply = on_reply
    load(space, 1500)
    behind_proxy.work(gate, *JOB, until_done=True)
    assert results(space) == list(range(1500))
    assert proxy.connections > 1


def test_a_job_that_kills_the_whole_worker_is_parked_alone(space, spawn):
    code = """
        import os, signal, time
        supervisor = os.getpid()
        def dock(job):
            if job.tuple[1] == 200:
                os.kill(supervisor, signal.SIGKILL)
                time.sleep(600)
            job.out("result", job.tuple[1])
        space.work(dock, "job", int, processes=2, lease=1, tries=2, until_done=True)
    """
    load(space, 400)
    while (code_at_exit := spawn(code).wait()) != 0:
        assert code_at_exit == -signal.SIGKILL
    assert [job.tuple for job in space.parked(*JOB)] == [("job", 200)]
    assert results(space) == [n for n in range(400) if n != 200]


def test_suspects_run_one_at_a_time(space, monkeypatch):
    def dock(job):
        job.out("was alone", alone.acquire(block=False))
        space.out("busy")
        alone.release()

    monkeypatch.setattr(claims, "_SUSPECT_LOSSES", 0)
    alone = FORK.Semaphore()
    load(space, 20)
    space.work(dock, *JOB, processes=4, until_done=True)
    assert space.count("was alone", True).waiting == 20


def test_a_missing_read_holds_up_only_its_job(space):
    load(space, 2000)
    space.out_many(("param", n) for n in range(2000) if n != 1000)
    reads = [("param", shardline.field(1))]
    with working(space, note, reads=reads, processes=2, until_done=True) as loop:
        eventually(lambda: space.count("result", int).waiting == 1999)
        space.out("param", 1000)
        loop.result()
    assert results(space) == list(range(2000))


def learned(seconds, size=100, processes=1, latency=0.005):
    policy = Depth(processes, most=10_000)
    for _ in range(100):
        policy.note_finish(seconds, size)
        policy.note_finish_latency(latency, now=0)
        policy.note_grant(latency, 100)
    return policy


@pytest.mark.parametrize(
    ("policy", "expected"),
    [
        (Depth(1, most=10_000), 0),
        (learned(0.0007), 43),
        (learned(0.0007, processes=4), 173),
        (learned(1.3), 1),
        (learned(1.3, processes=8), 2),
        (learned(11), 0),
        (learned(1e-6), 2048),
        (learned(1e-6, size=1 << 20), 8),
        (learned(0.001, latency=1), depth._LEAST_WINDOW),
    ],
)
def test_the_depth_follows_job_length_latency_and_size(policy, expected):
    assert policy.target(last_start=0, now=0) == expected


def test_slow_replies_never_deepen_the_loop():
    policy = learned(0.001)
    before = policy.target(0, 0)
    for _ in range(1000):
        policy.note_finish_latency(3.0, now=1)
        policy.note_grant(3.0, 30)
    assert policy.target(1, 1) <= before


def test_one_long_job_does_not_put_off_the_next_claim():
    policy = Depth(1, most=10_000)
    policy.note_finish(3.0, 100)
    assert policy.is_successor_due(oldest_job_began=0, now=0)


def test_a_long_job_s_successor_is_claimed_near_its_end():
    policy = learned(5.0)
    assert not policy.is_successor_due(oldest_job_began=0, now=4.4)
    assert policy.is_successor_due(oldest_job_began=0, now=4.6)


def test_a_claim_whose_reply_came_too_late_never_starts(behind_proxy, proxy, space):
    def lose_the_first_grant(reply):
        if "claims" not in reply or was_cut.is_set():
            return True
        proxy.may_connect = is_reachable.is_set
        proxy.cut()
        was_cut.set()
        return False

    gate, was_cut, is_reachable = Gate(-1), threading.Event(), threading.Event()
    proxy.on_reply = lose_the_first_grant
    load(space, 2)
    with working(behind_proxy, gate, until_done=True, lease=1) as loop:
        assert was_cut.wait(30)
        space.take("job", 0, timeout=30)
        is_reachable.set()
        loop.result()
    assert gate.started() == [1]


def test_the_reads_of_a_job_s_own_claim_wait_for_earlier_results():
    seat, reporter = Mock(settled=0), Mock()
    calls = OwnCalls("default", encode_pattern(JOB), seat, reporter)
    calls.report(reports.FINISHED, 1, 0.0, encode_tuple(("result", 1)), [])
    sent = []
    reporter.send = lambda kind, *_: (sent.append(kind), setattr(seat, "settled", 2))
    reads = Reads([("result", shardline.field(1))], ("licence", int))
    calls.before_call(claims.claim("default", encode_pattern(("licence", int)), 1, {}, None, reads))
    assert sent == [reports.AWAITS_FINISHES]


def test_with_nothing_ahead_a_job_starts_after_its_process_s_last_finish(space, monkeypatch):
    def dock(job):
        # The pattern of a program's own connection is unknown, so nothing waits on its behalf.
        monkeypatch.setattr(Link, "before_submit", None)
        if earlier:
            job.out("seen", space.try_read("result", earlier[-1]) is not None)
        earlier.append(job.tuple[1])
        note(job)

    async def send_some_late(finisher, request, *doubt):
        await asyncio.sleep(next(delays))
        return await send(finisher, request, *doubt)

    earlier, delays, send = [], itertools.cycle((0, 0, 0.05)), Finisher._send
    monkeypatch.setattr(Finisher, "_send", send_some_late)
    load(space, 60)
    space.work(dock, *JOB, processes=3, ahead=0, until_done=True)
    assert space.count("seen", True).waiting >= 57


@pytest.fixture
def events(monkeypatch):
    """Release one claim just before its batch is finished, and record what the loop then does."""

    async def lose_a_claim(finisher, request, *doubt):
        groups = request.get("groups")
        if lost and request.get("claim") == lost[0]:
            seen.append("asked why")
        if lost or not groups or groups[0]["end"] != wire.END_FINISH:
            return await send(finisher, request, *doubt)
        lost.append((request["shard"], groups[0]["claims"][0]))
        await send(finisher, {"op": wire.RELEASE, "space": request["space"], "claim": lost[0]})
        reply = await send(finisher, request, *doubt)
        seen.append("refused")
        return reply

    def note_take_back(queue):
        seen.append("taken back")
        return take_back(queue)

    seen, lost, send, take_back = [], [], Finisher._send, JobQueue.take_back
    monkeypatch.setattr(Finisher, "_send", lose_a_claim)
    monkeypatch.setattr(JobQueue, "take_back", note_take_back)
    return seen


def test_no_job_starts_once_a_batch_has_shown_a_lost_claim(space, events):
    load(space, 3000)
    space.work(note, *JOB, until_done=True)
    assert events[events.index("refused") + 1] == "taken back"
    assert results(space) == list(range(3000))


@pytest.mark.usefixtures("events")
def test_on_finish_hears_of_a_refusal_inside_a_batch(space):
    heard = []
    load(space, 3000)
    space.work(note, *JOB, until_done=True, on_finish=heard.append)
    stored = sorted(finish.tuple[1] for finish in heard if finish.error is None)
    assert stored == results(space), "a refused finish was reported as stored"
    assert [type(finish.error) for finish in heard if finish.error] == [shardline.ClaimLost]
