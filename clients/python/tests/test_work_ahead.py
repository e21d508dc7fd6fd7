"""The ways in which working ahead has gone wrong in other systems, each as a test."""

import ctypes
import itertools
import json
import os
import signal
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest

import shardline
from shardline._requests.schedule import tuples_of
from shardline._transport import wire
from shardline._transport.call import Call, ignore
from support import eventually

JOB = ("job", int)
# A campaign's only slot works ahead only if it is asked to. This is as deep as any loop goes.
AHEAD = {"ahead": 2048}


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
        loop = threads.submit(own.work, function, *JOB, **AHEAD | options)
        yield loop
    with suppress(shardline.Closed):
        loop.result()


class Gate:
    """Holds up one job, and records which jobs start."""

    def __init__(self, number, folder):
        self.number, self._folder = number, folder

    def __call__(self, job):
        (self._folder / f"{job.tuple[1]}.started").touch()
        if job.tuple[1] == self.number:
            eventually((self._folder / "open").exists, max_wait=100)
        note(job)

    def await_job(self):
        """Return the jobs that have started by then. Some may have passed an expired queue."""
        eventually((self._folder / f"{self.number}.started").exists)
        return self.started()

    def open(self):
        (self._folder / "open").touch()

    def started(self):
        return sorted(int(file.stem) for file in self._folder.glob("*.started"))


def settles(proxy):
    return [request for request in list(proxy.requests.queue) if request.get("op") == wire.SETTLE]


def test_short_jobs_travel_in_batches(behind_proxy, proxy, space):
    load(space, 5000)
    behind_proxy.work(note, *JOB, until_done=True, **AHEAD)
    assert results(space) == list(range(5000))
    assert proxy.requests.qsize() < 2500


@pytest.mark.parametrize("options", [{"ahead": 0}, {"tries": 1}, {"max_age": 60}])
def test_working_ahead_can_be_off(behind_proxy, proxy, space, options):
    load(space, 1001)
    space.claim(*JOB)
    behind_proxy.work(note, *JOB, limit=1000, **options)
    assert settles(proxy) == []


def test_a_slot_works_ahead_once_it_has_company(behind_proxy, proxy, space):
    load(space, 3001)
    space.claim(*JOB)
    behind_proxy.work(note, *JOB, limit=3000)
    assert settles(proxy)


@pytest.mark.parametrize("options", [{}, {"batch": 1}])
def test_a_campaign_s_only_slot_stores_each_result_first(space, options):
    url = f"http://{space._client.target.addresses[0]}/v1/spaces/{space.name}/count"

    def dock(job):
        with urllib.request.urlopen(url, b'{"pattern": ["result", {"any": "int"}]}') as answer:
            (job[0] if options else job).out("result", json.load(answer)["waiting"])

    load(space, 300)
    space.work(dock, *JOB, until_done=True, **options)
    assert results(space) == list(range(300))


def test_a_job_that_is_taken_back_is_stopped(space, tmp_path):
    def dock(job):
        with suppress(FileExistsError):
            (tmp_path / "hung").mkdir()
            time.sleep(600)
        note(job)

    load(space, 1)
    with working(space, dock, until_done=True, tries=1) as loop:
        eventually((tmp_path / "hung").exists)
        space.take_back(space.held(*JOB))
        loop.result(timeout=60)
    assert results(space) == [0]


def test_a_second_copy_ends_a_job_that_hangs(space, tmp_path):
    def dock(job):
        if job.tuple[1] == 1:
            with suppress(FileExistsError):
                (tmp_path / "hung").mkdir()
                time.sleep(600)
        note(job)

    load(space, 2)
    with working(space, dock, until_done=True, second_copies=True) as loop:
        eventually((tmp_path / "hung").exists)
        space.work(dock, *JOB, until_done=True, second_copies=True, idle_timeout=60)
        loop.result(timeout=60)
    assert results(space) == [0, 1]


def test_ahead_limits_the_unstarted_jobs(behind_proxy, proxy, space):
    load(space, 500)
    behind_proxy.work(note, *JOB, until_done=True, ahead=3)
    assert max(request.get("max", 1) for request in settles(proxy)) <= 3


def test_ahead_covers_the_jobs_that_a_child_has_queued(behind_proxy, proxy, space):
    def dock(job):
        time.sleep(600 if job.tuple[1] == 2000 else 0.0002)

    def note_grant(reply):
        if reply.get("claims"):
            claimed.extend(number for _, number in tuples_of(reply["tuples"]))
        return True

    load(space, 3000)
    claimed, proxy.on_reply = [], note_grant
    with working(behind_proxy, dock, ahead=32):
        eventually(lambda: space.count(*JOB) == (999, 1, 0))
    assert 2000 <= max(claimed) <= 2032


def test_nothing_waits_behind_a_job_that_holds_the_interpreter_lock(space):
    def dock(job):
        if job.tuple[1] == 10_000:
            ctypes.PyDLL(None).sleep(600)
        note(job)

    load(space, 16_000)
    with working(space, dock):
        eventually(lambda: space.count("result", int).waiting == 10_000)
        returned = []
        while len(returned) < 5999:
            returned += space.claim_many(*JOB, limit=1000, timeout=30)
        assert sorted(job.tuple[1] for job in returned) == list(range(10_001, 16_000))
        assert not any(job.failures or job._claimed.losses for job in returned)


def test_a_job_that_was_cancelled_or_taken_back_does_not_start(space, tmp_path):
    load(space, 3000)
    gate = Gate(1000, tmp_path)
    with working(space, gate, until_done=True) as loop:
        started = gate.await_job()
        taken = []
        while len(taken) < 3000 - len(started):
            taken += space.take_many(*JOB, limit=5000, timeout=30)
        gate.open()
        loop.result()
    assert gate.started() == started


def test_a_worker_that_was_cut_off_starts_none_of_its_lost_jobs(
    behind_proxy, proxy, space, tmp_path
):
    load(space, 3000)
    gate, is_reachable = Gate(1000, tmp_path), threading.Event()
    with working(behind_proxy, gate, until_done=True, lease=1) as loop:
        started = gate.await_job()
        proxy.may_connect = is_reachable.is_set
        proxy.cut()
        eventually(lambda: space.count(*JOB).claimed == 0)
        assert space.try_take_many(*JOB, limit=5000)
        eventually(lambda: not space.try_take_many(*JOB, limit=5000))  # one take may leave some
        gate.open()
        is_reachable.set()
        loop.result()
    assert gate.started() == started
    assert 1000 not in results(space)


def test_a_paused_worker_s_child_starts_no_stale_job(space, spawn):
    load(space, 3000)
    worker = spawn("""
        import os, signal, time
        def dock(job):
            if job.tuple[1] == 1000:
                print(os.getppid())
                os.kill(os.getppid(), signal.SIGSTOP)
                time.sleep(2)
                print("awake")
            job.out("result", job.tuple[1], job.reads[0][1])
        space.out("version", 1)
        space.work(dock, "job", int, reads=[("version", int)], until_done=True, ahead=2048)
    """)
    paused = int(worker.stdout.readline())
    eventually(lambda: "T" in os.popen(f"ps -o stat= -p {paused}").read())
    space.update(shardline.add(("version", int), 1, 1))
    assert worker.stdout.readline() == "awake\n"
    os.kill(paused, signal.SIGCONT)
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
    space.work(dock, *JOB, until_done=True, tries=2, **AHEAD)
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
    space.work(dock, *JOB, until_done=True, **AHEAD)
    assert space.count("seen", True).waiting == 20


def test_results_that_are_not_stored_stay_bounded(behind_proxy, proxy, space, tmp_path):
    def dock(job):
        if job.tuple[1] >= 1000:
            (tmp_path / str(job.tuple[1])).touch()
            job.out("big", bytes(1_000_000))
        note(job)

    def on_reply(reply):
        if os.listdir(tmp_path) and not is_mended.is_set() and reply["seq"]:
            held.append(reply)
            return False
        return True

    is_mended, held = threading.Event(), []
    proxy.on_reply = on_reply
    load(space, 1060)
    space.out_many(("job", -1) for _ in range(3000))
    with working(behind_proxy, dock, until_done=True) as loop:
        eventually(lambda: held)
        proxy.await_pings(3)
        assert len(os.listdir(tmp_path)) <= 20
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


def test_reconnecting_loses_and_repeats_nothing(behind_proxy, proxy, space, tmp_path):
    def on_reply(_reply):
        if next(replies) % 7 == 6:
            proxy.cut()
        return True

    replies, gate = itertools.count(), Gate(-1, tmp_path)
    proxy.on_reply = on_reply
    load(space, 1500)
    behind_proxy.work(gate, *JOB, until_done=True, **AHEAD)
    assert results(space) == list(range(1500))
    assert proxy.connections > 1


def test_a_job_that_kills_the_whole_worker_is_parked_alone(space, spawn):
    code = """
        import os, signal, time
        program = os.getpid()
        def dock(job):
            if job.tuple[1] == 200:
                os.kill(os.getppid(), signal.SIGSTOP)
                os.system(f"kill -KILL {program} {os.getppid()}")
                time.sleep(600)
            job.out("result", job.tuple[1])
        ending = {"until_done": True, "allow_parked": True}
        space.work(dock, "job", int, processes=2, lease=1, tries=2, **ending)
    """
    load(space, 400)
    while (code_at_exit := spawn(code).wait()) != 0:
        assert code_at_exit == -signal.SIGKILL
    assert [job.tuple for job in space.parked(*JOB)] == [("job", 200)]
    assert results(space) == [n for n in range(400) if n != 200]


def test_a_missing_read_holds_up_only_its_job(space):
    load(space, 2000)
    space.out_many(("param", n) for n in range(2000) if n != 1000)
    reads = [("param", shardline.field(1))]
    with working(space, note, reads=reads, processes=2, until_done=True) as loop:
        eventually(lambda: space.count("result", int).waiting == 1999)
        space.out("param", 1000)
        loop.result()
    assert results(space) == list(range(2000))


def test_a_claim_whose_reply_came_too_late_never_starts(behind_proxy, proxy, space, tmp_path):
    def lose_the_first_grant(reply):
        if "claims" not in reply or was_cut.is_set():
            return True
        proxy.may_connect = is_reachable.is_set
        proxy.cut()
        was_cut.set()
        return False

    gate, was_cut, is_reachable = Gate(-1, tmp_path), threading.Event(), threading.Event()
    proxy.on_reply = lose_the_first_grant
    load(space, 2)
    with working(behind_proxy, gate, until_done=True, lease=1) as loop:
        assert was_cut.wait(30)
        space.take("job", 0, timeout=30)
        is_reachable.set()
        loop.result()
    assert gate.started() == [1]


@pytest.mark.parametrize(
    "look",
    [
        lambda space: space.try_read("result", 0),
        lambda space: space.count("result", int).waiting,
        lambda space: space.claim("licence", reads=[("result", 0)]).reads[0],
        lambda space: space.update(shardline.add(("result", int), 1, 1), timeout=30),
        lambda space: len(space.table("result", int)),
    ],
    ids=["read", "count", "claim", "update", "table"],
)
def test_a_job_s_own_call_waits_for_a_result_that_is_held(space, look):
    def dock(job):
        if job.tuple[1] == 0:
            os.system("true")
            note(job)
        else:
            job.out("seen", bool(look(space)))

    space.out("licence")
    load(space, 2)
    space.work(dock, *JOB, setup=lambda: __import__("pyarrow.parquet"), until_done=True, **AHEAD)
    assert space.read("seen", bool) == ("seen", True)


def test_on_finish_hears_of_a_refusal_inside_a_batch(behind_proxy, proxy, space):
    def take_one_back(request):
        for group in request.get("groups", ()):
            if group["end"] == wire.END_FINISH and not lost:
                claim = request.get("shard", 0), group["claims"][0]
                ending = {"op": wire.RELEASE, "space": request["space"], "claim": claim}
                lost.append(space._run(Call(ending, ignore), None))

    heard, lost, proxy.answer = [], [], take_one_back
    load(space, 3000)
    behind_proxy.work(note, *JOB, until_done=True, on_finish=heard.append, **AHEAD)
    stored = sorted(finish.tuple[1] for finish in heard if finish.error is None)
    assert stored == results(space), "a refused finish was reported as stored"
    assert [type(finish.error) for finish in heard if finish.error] == [shardline.ClaimLost]
