"""`space.work` as a whole: its children, their deaths and its own end."""

import asyncio
import ctypes
import fcntl
import itertools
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
from functools import partial
from types import SimpleNamespace

import pytest

import shardline
from shardline import field
from shardline._transport import wire
from support import assert_all_back, eventually, is_running, meet, workers_running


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
    assert not workers_running()


def test_processes_run_side_by_side_over_one_connection(behind_proxy, proxy, space, tmp_path):
    load(space, 3)
    behind_proxy.work(
        lambda job: (meet(tmp_path, 3), job.out("result", os.getpid())),
        *("job", int),
        processes=3,
        until_done=True,
    )
    assert len(set(results(space)) - {os.getpid()}) == 3
    assert proxy.connections == 2  # The other is the program's own.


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
        (hangs_holding_the_lock, "time limit of 1s", True),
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
    space.work(dock, "job", int, time_limit=1, tries=2, until_done=True, allow_parked=True)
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
    space.work(lambda _: descend(200), "job", int, tries=1, until_done=True, allow_parked=True)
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


@pytest.mark.parametrize(
    ("bad", "processes"), [(range(20), 3), (range(0, 40, 2), 3), (range(20, 40), 1)]
)
def test_bad_jobs_are_parked_and_do_not_stop_a_healthy_worker(space, bad, processes):
    def dock(job):
        return raises() if job.tuple[1] in bad else double(job)

    def check(tries):
        load(own := space.create_space(f"{space.name}-{tries}"), 40)
        with pytest.raises(shardline.Parked):
            own.work(dock, "job", int, processes=processes, tries=tries, until_done=True)
        assert sorted(job.tuple[1] for job in own.parked("job", int)) == list(bad)
        assert len(results(own)) == 20

    with ThreadPoolExecutor() as threads:  # Each mostly waits out the loop's pauses.
        list(threads.map(check, [1, 3]))


def test_results_that_the_cluster_refuses_fail_only_their_job(space):
    def dock(job):
        double(job)
        if job.tuple[1] == 100:  # the field is no number, which only the node checks
            job.update(shardline.add(("sum", str), 1, 1, initial=("sum", "")))

    load(space, 200)
    space.work(dock, "job", int, tries=2, until_done=True, allow_parked=True)
    (parked,) = space.parked("job", int)
    assert "results were refused" in parked.error
    assert results(space) == [2 * n for n in range(200) if n != 100]


def test_the_function_may_not_end_its_job(space):
    space.out("job", 1)
    space.work(lambda job: job.finish(), "job", int, tries=1, until_done=True, allow_parked=True)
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
    [{"processes": 0}, {"time_limit": 0}, {"ahead": -1}, {"ahead": 1.5}, {"setup": 1}],
)
def test_bad_options_are_refused(space, options):
    with pytest.raises(shardline.Invalid):
        space.work(double, "job", int, **options)


@pytest.mark.parametrize("function", ["job", "__main__:dock", lambda job: (yield job)])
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
def test_nothing_outlives_a_killed_program(space, spawn):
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
        doomed.work(
            lambda job: space.drop_space(doomed.name) if job.tuple[1] == 50 else None, "job", int
        )


SCRIPT = """
import shardline
shardline.connect().work(lambda job: job.out("result", 1), "job", int, processes=2, until_done=True)
"""


@pytest.fixture
def script(tmp_path, shardline_cluster, space, monkeypatch):
    monkeypatch.setenv("SHARDLINE_ADDR", shardline_cluster.addresses)
    monkeypatch.setenv("SHARDLINE_SPACE", space.name)
    (tmp_path / "worker.py").write_text(SCRIPT)
    load(space, 50)
    return [sys.executable, tmp_path / "worker.py"]


def test_a_terminal_gets_a_progress_bar(script):
    def read_screen():
        with suppress(OSError):
            while piece := os.read(screen, 4096):
                shown.append(piece)

    (screen, terminal), shown = pty.openpty(), []
    reader = threading.Thread(target=read_screen)
    reader.start()
    subprocess.run(script, stderr=terminal, check=True)
    os.close(terminal)
    reader.join()
    os.close(screen)
    assert b"50/50" in b"".join(shown)


def test_the_bar_counts_a_job_once_although_its_two_counts_are_out_of_step(capsys):
    from shardline._work.bar import Bar

    bar = Bar()
    for left, finished in (50, 0), (15, 27), (0, 50):
        bar.show({"waiting": left, "finished": finished})
    bar.close()
    assert " 50/50 " in capsys.readouterr().err


def test_a_process_that_one_job_has_broken_is_replaced(space):
    def dock(job):
        nonlocal is_broken
        is_broken |= job.tuple[1] == 100 and not job.failures
        return raises() if is_broken else double(job)

    is_broken = False
    load(space, 1000)
    space.work(dock, "job", int, processes=2, tries=3, until_done=True)
    assert results(space) == list(range(0, 2000, 2))


def test_a_stop_event_lets_the_running_job_finish(space, tmp_path):
    def dock(job):
        if job.tuple[1] == 100:
            (tmp_path / "stop").touch()
            eventually(lambda: space.count("job", int).claimed == 1)
        double(job)

    stop = SimpleNamespace(is_set=(tmp_path / "stop").exists)
    load(space, 100_000)
    space.work(dock, "job", int, stop_event=stop)
    stored = results(space)
    assert 200 in stored
    assert space.count("job", int) == (100_000 - len(stored), 0, 0)


def test_stop_after_hands_back_a_job_that_outlasts_its_grace(space):
    load(space, 3)
    options = {"stop_after": 1, "grace": 0, "tries": 1}
    space.work(lambda job: time.sleep(600), "job", int, **options)
    with pytest.raises(shardline.Unfinished, match="stop_after"):
        space.work(lambda job: time.sleep(600), "job", int, until_done=True, **options)
    assert space.count("job", int) == (3, 0, 0)


def test_on_finish_hears_of_stored_and_lost_results(space, proxy, behind_proxy):
    def take_back_at_second_finish(request):
        if request.get("op") == wire.FINISH and next(finishes) == 1:
            space.take_back(space.held("job", 1))

    heard, finishes = [], itertools.count()
    proxy.answer = take_back_at_second_finish
    load(space, 2)
    behind_proxy.work(double, "job", int, ahead=0, on_finish=heard.append, until_done=True)
    assert [(each.results, type(each.error)) for each in heard] == [
        ([("result", 0)], type(None)),
        ([("result", 2)], shardline.ClaimLost),
        ([("result", 2)], type(None)),
    ]


def test_on_finish_is_silent_about_a_run_that_has_passed_its_maximum_age(space, tmp_path):
    def dock(job):
        if job.tuple[1] == 1 and not job.failures:
            stops = []
            signal.signal(signal.SIGTERM, lambda *_: stops.append(True))
            eventually(lambda: stops)
        job.out("result", job.tuple[1], job.failures)
        (tmp_path / f"returned {job.tuple[1]} {job.failures}").touch()

    heard = []
    load(space, 2)
    space.work(dock, "job", int, max_age=4, on_finish=heard.append, until_done=True)
    assert (tmp_path / "returned 1 0").exists()
    stored = [("result", 0, 0), ("result", 1, 1)]
    assert [(each.results, each.error) for each in heard] == [([each], None) for each in stored]
    assert sorted(space.scan("result", int, int)) == stored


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


def test_a_job_that_hangs_past_its_maximum_age_frees_its_process(space, monkeypatch):
    monkeypatch.setattr("shardline._work.options._PAST_MAX_AGE_SECONDS", 0)
    load(space, 2)
    options = {"max_age": 1, "tries": 1, "until_done": True, "allow_parked": True}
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
    monkeypatch.setattr("shardline._work.launcher.start_thread", interrupted_start)
    with pytest.raises(KeyboardInterrupt):
        space.work(double, "job", int)
    if not has_started:
        threads[0].start()
    threads[0].join(30)
    assert not threads[0].is_alive()
    assert not workers_running()


def test_a_program_that_ignores_its_children_s_exits_still_hears_of_a_crash(space, run):
    load(space, 1)
    run("""
        import os, signal
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        space.work(lambda _: os._exit(3), "job", int, tries=1, limit=1)
    """)
    assert "code 3" in next(space.parked("job", int)).error


@pytest.mark.parametrize("code", ["overloaded", "disk_full"])
def test_a_cluster_with_no_room_is_waited_out(behind_proxy, proxy, space, code):
    def refuse_the_first_of_each(request):
        if request.get("op") in {wire.CLAIM, wire.FINISH, wire.SETTLE} - refused:
            refused.add(request["op"])
            return {"code": code, "message": "no room"}

    load(space, 300)
    refused, proxy.answer = set(), refuse_the_first_of_each
    behind_proxy.work(double, "job", int, until_done=True, ahead=2048)
    assert {wire.CLAIM, wire.SETTLE} <= refused
    assert results(space) == list(range(0, 600, 2))


def test_a_loop_that_ends_with_an_error_holds_nothing_for_ever(behind_proxy, proxy, space):
    def forbid_finishes(request):
        if request.get("op") == wire.FINISH:
            return {"code": "forbidden", "message": "not allowed"}

    space.out("job", 1)
    proxy.answer = forbid_finishes
    with pytest.raises(shardline.Forbidden):
        behind_proxy.work(double, "job", int, lease=1)
    assert space.claim("job", int, timeout=30).tuple == ("job", 1)


def test_parked_jobs_are_an_error_unless_they_are_allowed(either_api):
    def dock(job):
        return raises() if job.tuple[1] == 2 else double(job)

    load(either_api, 5)
    with pytest.raises(shardline.Parked, match="allow_parked=True"):
        either_api.work(dock, "job", int, tries=1, until_done=True)
    assert results(either_api) == [0, 2, 6, 8]
    either_api.work(dock, "job", int, until_done=True, allow_parked=True)


@pytest.mark.parametrize("value", [("result", 1), -7.5, False, [0]])
def test_a_returned_result_is_not_thrown_away(space, value):
    load(space, 20)
    with pytest.raises(shardline.Invalid, match=r"job\.out"):
        space.work(lambda _: value, "job", int, until_done=True)
    assert [job.failures for job in space.claim_many("job", int, limit=20)] == [0] * 20


def test_a_value_beside_stored_results_is_logged_once(space, run, capfd):
    load(space, 3)
    run('space.work(lambda job: job.out("result", 7) or 1, "job", int, until_done=True)')
    assert results(space) == [7] * 3
    assert capfd.readouterr().err.count("is not stored") == 1


def test_a_lambda_may_write_any_number_of_results(space):
    load(space, 3)
    space.work(
        lambda job: [job.out("result", n) for n in range(job.tuple[1])], "job", int, until_done=True
    )
    assert results(space) == [0, 0, 1]


def test_setup_runs_once_in_each_child(either_api, tmp_path):
    async def setup():
        (tmp_path / str(os.getpid())).touch(exist_ok=False)
        return os.getpid()

    def dock(job):
        meet(tmp_path, 2)
        job.out("result", job.state - os.getpid())

    load(either_api, 20)
    either_api.work(dock, "job", int, setup=setup, processes=2, until_done=True)
    assert results(either_api) == [0] * 20


def test_a_setup_that_fails_costs_no_try(space):
    load(space, 1)
    with pytest.raises(shardline.WorkerFailing, match=r"(?s)no such atom.*in raises"):
        space.work(double, "job", int, setup=raises, processes=2, until_done=True)
    assert space.claim("job", int).failures == 0


def test_a_named_function_is_imported_in_each_child(space, tmp_path, monkeypatch):
    (tmp_path / "docking.py").write_text(
        "import sqlite3\n"
        "DATABASE = sqlite3.connect(':memory:')\n"
        "def start(): return 10\n"
        "def score(job): job.out('result', job.state + next(DATABASE.execute('select 7'))[0])\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    load(space, 2)
    for missing in "docking:scor", "dockin:score", "docking:sqlite3":
        with pytest.raises(shardline.Invalid, match=missing):
            space.work(missing, "job", int, until_done=True)
    space.work("docking:score", "job", int, setup="docking:start", limit=1)
    space.work("docking:score", "job", int, setup=partial(int, 20), until_done=True)
    assert results(space) == [17, 27]
    assert "docking" not in sys.modules


def test_without_the_program_the_error_names_the_remedy(space, monkeypatch):
    monkeypatch.setenv("SHARDLINE_BIN", "no-such-program")
    with pytest.raises(FileNotFoundError, match=r"install a wheel.*SHARDLINE_BIN"):
        space.work(double, "job", int)
