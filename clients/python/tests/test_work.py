"""`space.work` as a supervisor: its children, their deaths and its own end."""

import asyncio
import ctypes
import fcntl
import multiprocessing
import os
import pty
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import shardline
from shardline import field
from shardline._jobs import health, judge
from shardline._transport import wire
from shardline._transport.link import Link
from support import assert_all_back, eventually, is_running


@pytest.fixture(autouse=True)
def short_pauses(monkeypatch):
    monkeypatch.setattr(health, "_PAUSE_SECONDS", 0.001)
    monkeypatch.setattr(health, "_REPEAT_PAUSE_SECONDS", 0.001)
    monkeypatch.setattr(judge, "_FIRST_BACK_OFF_MILLIS", 1)


def double(job):
    job.out("result", 2 * job.tuple[1])


def load(space, count):
    space.out_many(("job", n) for n in range(count))


def results(space):
    return sorted(number for _, number in space.scan("result", int))


@pytest.mark.parametrize("ahead", [None, 0, 3])
@pytest.mark.parametrize("processes", [1, 4])
def test_every_job_counts_once(either_api, processes, ahead):
    def dock(job):
        job.out("result", job.tuple[1] * job.reads[0][2])
        job.update(shardline.add(("done", int), 1, 1, initial=("done", 0)))

    either_api.out_many(("param", key, 10 + key) for key in range(7))
    either_api.out_many(("job", n, n % 7) for n in range(300))
    options = {"processes": processes, "ahead": ahead, "until_done": True}
    either_api.work(dock, "job", int, int, reads=[("param", field(2), int)], **options)
    assert results(either_api) == sorted(n * (10 + n % 7) for n in range(300))
    assert either_api.read("done", int) == ("done", 300)
    assert not multiprocessing.active_children()


def test_processes_run_side_by_side_over_one_connection(behind_proxy, proxy, space):
    together = multiprocessing.get_context("fork").Barrier(3)
    load(space, 3)
    behind_proxy.work(
        lambda job: (together.wait(30), job.out("result", os.getpid())),
        *("job", int),
        processes=3,
        until_done=True,
    )
    assert len(set(results(space)) - {os.getpid()}) == 3
    assert proxy.connections == 1


def test_a_keyed_space_is_worked_off(space):
    keyed = space.create_space(f"{space.name}-k", {"job": 1, "result": 1})
    load(keyed, 2000)
    keyed.work(double, "job", int, processes=2, until_done=True)
    assert results(keyed) == list(range(0, 4000, 2))


def test_a_coroutine_function_is_run(space):
    async def dock(job):
        await asyncio.sleep(0)
        double(job)

    load(space, 3)
    space.work(dock, "job", int, until_done=True)
    assert results(space) == [0, 2, 4]


def raises():
    raise ValueError("no such atom")


def segfaults():
    ctypes.string_at(0)


def hangs_holding_the_lock():
    while True:
        ctypes.PyDLL(None).sleep(3600)


def exits():
    sys.exit("cannot prepare this ligand")


@pytest.mark.parametrize(
    ("fault", "cause", "has_traceback"),
    [
        (raises, "ValueError: no such atom", True),
        (segfaults, "killed by SIGSEGV", True),
        (hangs_holding_the_lock, "time limit of 1 s", True),
        (exits, "SystemExit: cannot prepare this ligand", True),
        (lambda: os._exit(3), "exited with code 3", False),
        (lambda: signal.raise_signal(signal.SIGKILL), "killed by SIGKILL", False),
        (lambda: signal.raise_signal(signal.SIGTERM), "killed by SIGTERM", False),
    ],
)
def test_a_bad_job_is_parked_alone_with_its_cause(space, fault, cause, has_traceback):
    def dock(job):
        if job.tuple[1] == 500:
            fault()
        job.out("result", job.failures)

    load(space, 1000)
    space.work(dock, "job", int, time_limit=1, tries=2, until_done=True)
    (parked,) = space.parked("job", int)
    assert (parked.tuple, parked.failures) == (("job", 500), 2)
    assert cause in parked.error.splitlines()[0]
    assert socket.gethostname() in parked.error
    assert not has_traceback or f"in {fault.__name__}" in parked.error
    assert results(space) == [0] * 999


def test_a_long_traceback_keeps_its_cause_and_its_end(space):
    def descend(depth):
        return climb(depth - 1) if depth else raises()

    def climb(depth):
        return descend(depth)

    space.out("job", 1)
    space.work(lambda _: descend(200), "job", int, tries=1, until_done=True)
    (parked,) = space.parked("job", int)
    assert parked.error.startswith("ValueError: no such atom\n")
    assert "in raises" in parked.error


@pytest.mark.parametrize("fault", [raises, segfaults])
def test_a_broken_machine_stops_and_spares_the_jobs(space, fault):
    load(space, 20)
    with pytest.raises(shardline.WorkerFailing, match=r"no such atom|SIGSEGV"):
        space.work(lambda _: fault(), "job", int, processes=2, until_done=True)
    assert_all_back(space, 20)
    eventually(lambda: space.count("job", int).delayed == 0)
    assert sum(job.failures for job in space.claim_many("job", int, limit=20)) == 3


@pytest.mark.parametrize("bad", [range(20), range(0, 40, 2)])
@pytest.mark.parametrize("tries", [1, 3])
def test_bad_jobs_are_parked_and_do_not_stop_a_healthy_worker(space, bad, tries):
    load(space, 40)
    options = {"processes": 3, "tries": tries, "until_done": True}
    space.work(lambda job: raises() if job.tuple[1] in bad else double(job), "job", int, **options)
    assert sorted(job.tuple[1] for job in space.parked("job", int)) == list(bad)
    assert len(results(space)) == 20


@pytest.mark.parametrize("tries", [1, 3])
def test_bad_jobs_are_parked_with_an_error_if_they_come_last(space, tries):
    load(space, 40)
    options = {"processes": 1, "tries": tries, "until_done": True}  # one, so the order is certain
    with pytest.raises(shardline.WorkerFailing):
        space.work(
            lambda job: raises() if job.tuple[1] >= 20 else double(job), "job", int, **options
        )
    assert sorted(job.tuple[1] for job in space.parked("job", int)) == list(range(20, 40))
    assert len(results(space)) == 20


def test_results_that_the_cluster_refuses_fail_only_their_job(space):
    def dock(job):
        double(job)
        if job.tuple[1] == 100:  # the field is no number, which only the node checks
            job.update(shardline.add(("sum", str), 1, 1, initial=("sum", "")))

    load(space, 200)
    space.work(dock, "job", int, tries=2, until_done=True)
    (parked,) = space.parked("job", int)
    assert "results were refused" in parked.error
    assert results(space) == [2 * n for n in range(200) if n != 100]


def test_the_function_may_not_end_its_job(space):
    space.out("job", 1)
    space.work(lambda job: job.finish(), "job", int, tries=1, until_done=True)
    assert "space.work ends its jobs" in next(space.parked("job", int)).error


def test_limit_and_idle_timeout_end_the_loop(space):
    load(space, 500)
    space.work(double, "job", int, processes=3, limit=317)
    assert space.count("job", int) == (183, 0, 0)
    space.work(double, "job", int, processes=3, idle_timeout=0.2)
    assert results(space) == list(range(0, 1000, 2))


def test_a_loop_that_misses_its_jobs_says_so(space):
    space.out("job", 1.0)
    with pytest.raises(shardline.JobsLeft):
        space.work(double, "job", int, until_done=True)


@pytest.mark.parametrize(
    "options",
    [{"processes": 0}, {"time_limit": 0}, {"ahead": -1}, {"ahead": 1.5}, {"keep_going": False}],
)
def test_bad_options_are_refused(space, options):
    with pytest.raises(shardline.Invalid):
        space.work(double, "job", int, **options)


@pytest.mark.parametrize("function", ["job", lambda job: (yield job)])
def test_what_would_do_no_work_is_refused(space, function):
    with pytest.raises(shardline.Invalid):
        space.work(function, "job", int)


STUCK_AT_JOB_100 = """
    import os, subprocess
    def dock(job):
        if job.tuple[1] == 100:
            program = subprocess.Popen(["sleep", "600"])
            print(os.getpid(), program.pid)
            program.wait()
        job.out("result", job.tuple[1])
    space.work(dock, "job", int, lease=1, %s)
"""


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_signal_ends_the_loop_with_results_stored_and_jobs_back(space, spawn, number):
    load(space, 1000)
    worker = spawn(STUCK_AT_JOB_100 % "")
    pids = list(map(int, worker.stdout.readline().split()))
    worker.send_signal(number)
    assert worker.wait() == -number
    assert results(space) == list(range(100))
    assert space.count("job", int) == (900, 0, 0)
    assert not any(job.failures for job in space.claim_many("job", int, limit=900))
    eventually(lambda: not any(map(is_running, pids)))


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux can signal a group for the dead")
def test_nothing_outlives_a_killed_supervisor(space, spawn):
    load(space, 101)
    worker = spawn(STUCK_AT_JOB_100 % "processes=3")
    pids = list(map(int, worker.stdout.readline().split()))
    worker.kill()
    eventually(lambda: not any(map(is_running, pids)))


def test_a_job_past_its_time_limit_takes_its_programs_with_it(space, spawn):
    load(space, 101)
    worker = spawn(STUCK_AT_JOB_100 % "time_limit=1, tries=1")
    pids = list(map(int, worker.stdout.readline().split()))
    eventually(lambda: not any(map(is_running, pids)))
    assert worker.poll() is None


def test_closing_the_space_ends_the_loop(shardline_cluster, space):
    with ThreadPoolExecutor() as threads, shardline_cluster.connect(space.name) as own:
        working = threads.submit(own.work, double, "job", int)
        space.out("job", 1)
        space.read("result", int)
        own.close()
        with pytest.raises(shardline.Closed):
            working.result()


def test_a_cancelled_task_hands_its_job_back(space, shardline_cluster):
    def hang(_job):
        space.out("running")
        time.sleep(600)

    async def main():
        async with await shardline.aio.connect(shardline_cluster.nodes, space=space.name) as own:
            working = asyncio.create_task(own.work(hang, "job", int))
            await own.take("running")
            working.cancel()
            await asyncio.wait([working])
            assert await own.count("job", int) == (1, 0, 0)

    space.out("job", 1)
    asyncio.run(main())


def test_it_works_inside_an_event_loop_as_in_a_notebook(space):
    async def cell():
        space.work(lambda job: job.out("result", 7), "job", int, until_done=True)

    space.out("job", 1)
    asyncio.run(cell())
    assert results(space) == [7]


def test_an_idle_loop_outlasts_the_emptying_of_its_space(behind_proxy, proxy, space):
    with ThreadPoolExecutor() as threads:
        working = threads.submit(behind_proxy.work, double, "job", int, limit=1)
        proxy.await_request(wire.CLAIM)
        space.empty_space(space.name)
        space.out("job", 4)
        working.result()
    assert results(space) == [8]


def test_an_error_in_the_background_reaches_the_caller(space):
    doomed = space.create_space(f"{space.name}-d")
    load(doomed, 100)
    with pytest.raises(shardline.NoSpace):
        doomed.work(lambda job: job.tuple[1] == 50 and space.drop_space(doomed.name), "job", int)


SCRIPT = """
import multiprocessing, sys, shardline
def dock(job):
    job.out("result", job.tuple[1])
if __name__ == "__main__":
    multiprocessing.set_start_method(sys.argv[1])
    space = shardline.connect()
    try:
        space.work(lambda job: None, "other", int, idle_timeout=0)
    except shardline.Invalid as error:
        print(error)
    space.work(dock, "job", int, processes=2, until_done=True)
"""


@pytest.fixture
def script(tmp_path, shardline_cluster, space, monkeypatch):
    monkeypatch.setenv("SHARDLINE_ADDR", shardline_cluster.addresses)
    monkeypatch.setenv("SHARDLINE_SPACE", space.name)
    (tmp_path / "worker.py").write_text(SCRIPT)
    load(space, 50)
    return [sys.executable, tmp_path / "worker.py"]


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
def test_children_are_forked_unless_the_program_chose_to_spawn(script, space, method):
    ran = subprocess.run([*script, method], capture_output=True, text=True, check=True)
    is_forked = sys.platform == "linux" and method != "spawn"
    assert ("define the function in a module" in ran.stdout) != is_forked
    assert ran.stderr == ""
    assert results(space) == list(range(50))


def test_a_terminal_gets_a_progress_bar(script):
    def read_screen():
        with suppress(OSError):
            while piece := os.read(screen, 4096):
                shown.append(piece)

    (screen, terminal), shown = pty.openpty(), []
    reader = threading.Thread(target=read_screen)
    reader.start()
    subprocess.run([*script, "fork"], stderr=terminal, check=True)
    os.close(terminal)
    reader.join()
    os.close(screen)
    assert b"50/50" in b"".join(shown)


def test_a_process_that_one_job_has_broken_is_replaced(space):
    def dock(job):
        nonlocal is_broken
        is_broken |= job.tuple[1] == 100 and not job.failures
        return raises() if is_broken else double(job)

    is_broken = False
    load(space, 1000)
    space.work(dock, "job", int, processes=2, tries=3, until_done=True)
    assert results(space) == list(range(0, 2000, 2))


def test_a_stop_event_lets_the_running_job_finish(space):
    def dock(job):
        if job.tuple[1] == 100:
            stop.set()
            eventually(lambda: space.count("job", int).claimed == 1)
        double(job)

    stop = multiprocessing.get_context("fork").Event()
    load(space, 100_000)
    space.work(dock, "job", int, stop_event=stop)
    stored = results(space)
    assert 200 in stored
    assert space.count("job", int) == (100_000 - len(stored), 0, 0)


def test_on_finish_hears_of_stored_and_lost_results(space):
    def dock(job):
        if job.tuple[1] == 1 and not job.failures:
            eventually(lambda: space.count("job", int).claimed == 0)
        double(job)

    heard = []
    load(space, 2)
    space.work(dock, "job", int, max_age=1, on_finish=heard.append, until_done=True)
    assert [(each.results, type(each.error)) for each in heard] == [
        ([("result", 0)], type(None)),
        ([("result", 2)], shardline.ClaimLost),
        ([("result", 2)], type(None)),
    ]


def test_one_dead_device_among_several_parks_nothing(space, tmp_path):
    def take_a_device():
        """A process keeps the first free one, so a replacement gets its forerunner's."""
        for number in range(2):
            lock = os.open(tmp_path / f"gpu{number}", os.O_CREAT)
            with suppress(BlockingIOError):
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return number

    def dock(job):
        if not device:
            device.append(take_a_device())
        time.sleep(0.01)
        job.out("tries used", job.failures)
        return raises() if device == [1] else double(job)

    device = []
    load(space, 60)
    with suppress(shardline.WorkerFailing):
        space.work(dock, "job", int, processes=2, until_done=True)
    assert space.count("job", int).parked == 0
    assert sum(failures for _, failures in space.scan("tries used", int)) <= 8
    assert_all_back(space, 60 - len(results(space)))


def test_a_slot_is_doubted_and_then_found_broken_only_beside_successes():
    slots = health.Slots(2)
    assert not any(slots.note_failure(1, 0.1, job) for job in range(8))
    slots.note_success(0, 0.1, 0)
    assert slots.note_failure(1, 0.1, 8)[0] is health.Verdict.PASS_OVER
    assert slots.note_failure(1, 5.0, 9) is None
    for job in range(1, 8):
        slots.note_success(0, 0.1, job)
    assert slots.note_failure(1, 0.1, 10)[0] is health.Verdict.STOP
    slots.note_success(1, 0.1, 11)
    assert slots.note_failure(1, 0.1, 12) is None


@pytest.mark.parametrize("code", ["overloaded", "disk_full"])
def test_a_cluster_with_no_room_is_waited_out(space, monkeypatch, code):
    def refuse_the_first_of_each(link, call):
        op = call.request["op"]
        if op in refused or op not in (wire.CLAIM, wire.FINISH, wire.SETTLE):
            submit(link, call)
        else:
            refused.add(op)
            call.error = shardline.errors.from_code(code, "no room")
            call.notify()

    load(space, 300)
    refused, submit = set(), Link.submit
    monkeypatch.setattr(Link, "submit", refuse_the_first_of_each)
    space.work(double, "job", int, until_done=True)
    assert len(refused) == 3
    assert results(space) == list(range(0, 600, 2))


def test_a_loop_that_ends_with_an_error_holds_nothing_for_ever(space, monkeypatch):
    def forbid_finishes(link, call):
        if call.request["op"] == wire.FINISH:
            call.error = shardline.Forbidden("not allowed")
            call.notify()
        else:
            submit(link, call)

    space.out("job", 1)
    submit = Link.submit
    monkeypatch.setattr(Link, "submit", forbid_finishes)
    with pytest.raises(shardline.Forbidden):
        space.work(double, "job", int, lease=1)
    assert space.claim("job", int, timeout=30).tuple == ("job", 1)


def test_a_job_that_hangs_past_its_maximum_age_frees_its_process(space, monkeypatch):
    monkeypatch.setattr("shardline._work.run._PAST_MAX_AGE_SECONDS", 0)
    load(space, 2)
    options = {"max_age": 1, "tries": 1, "until_done": True}
    space.work(lambda job: double(job) if job.tuple[1] else time.sleep(600), "job", int, **options)
    assert results(space) == [2]


@pytest.mark.parametrize("has_started", [False, True])
def test_an_interrupt_as_the_loop_starts_leaves_nothing_running(space, monkeypatch, has_started):
    def interrupted_start(target):
        threads.append(threading.Thread(target=target, daemon=True))
        if has_started:
            threads[0].start()
        raise KeyboardInterrupt

    threads = []
    monkeypatch.setattr("shardline._work.run.start_thread", interrupted_start)
    with pytest.raises(KeyboardInterrupt):
        space.work(double, "job", int)
    if not has_started:
        threads[0].start()
    threads[0].join(30)
    assert not threads[0].is_alive()
    assert not multiprocessing.active_children()


def test_a_program_that_ignores_its_children_s_exits_is_refused(space):
    before = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        with pytest.raises(shardline.Invalid, match="SIGCHLD"):
            space.work(double, "job", int, idle_timeout=0)
    finally:
        signal.signal(signal.SIGCHLD, before)
