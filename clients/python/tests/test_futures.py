"""Executors and `eval`."""

import asyncio
import concurrent.futures
import os
import random
import signal
import subprocess
import sys
from concurrent.futures import BrokenExecutor, Executor, as_completed, wait
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial

import numpy
import pytest

import shardline
from shardline._futures import tuples
from support import eventually

SCALE = 1


@dataclass
class Pose:
    score: float


class Picky(Exception):
    def __init__(self, *, code):
        super().__init__(f"code {code}")


pytestmark = pytest.mark.usefixtures("own_cache")


@pytest.fixture
def executor(space):
    with space.executor(processes=2) as running:
        yield running
    assert_empty(space)


@pytest.fixture
def worker(space, shardline_cluster, tmp_path):
    """Run a worker that cannot import the tests."""

    @contextmanager
    def run():
        where = "--addr", shardline_cluster.addresses, "--space", space.name
        command = [sys.executable, "-m", "shardline.worker", "--processes", "2", *where]
        with subprocess.Popen(command, cwd=tmp_path) as process:
            try:
                yield process
            finally:
                process.terminate()

    return run


def assert_empty(space):
    assert [sum(space.count(*[shardline.ANY] * n)[:3]) for n in (2, 4, 5)] == [0, 0, 0]
    assert list(space.values()) == []
    assert space.try_read(*tuples.sign_of(str)) is None


def scaled(x):
    return x * SCALE


def test_it_is_a_standard_executor(executor):
    assert isinstance(executor, Executor)
    futures = {executor.submit(pow, n, 2): n for n in range(500)}
    assert {futures[f]: f.result() for f in as_completed(futures)} == {n: n * n for n in range(500)}
    assert list(executor.map(lambda a, b: a + b, range(3), range(3))) == [0, 2, 4]
    assert executor.submit(int, "11", base=2).result() == 3
    assert len({executor.submit(random.random).result() for _ in range(4)}) == 4
    assert executor.submit(lambda pose: Pose(pose.score * 2), Pose(1.5)).result() == Pose(3.0)
    assert (
        executor.submit(random.Random.random, random.Random(1)).result()
        == random.Random(1).random()
    )
    executor.shutdown()
    with pytest.raises(RuntimeError, match="after shutdown"):
        executor.submit(int)


def test_each_call_sees_the_variables_as_they_were_when_it_was_submitted(executor, monkeypatch):
    def enclosing():
        return scale

    def of_settings():
        return settings["scale"]

    settings = {}
    for function in partial(scaled, 1), lambda: scaled(1), enclosing, of_settings:
        futures = []
        for scale in range(4):
            monkeypatch.setitem(globals(), "SCALE", scale)
            settings["scale"] = scale
            futures.append(executor.submit(function))
        assert [future.result() for future in futures] == [0, 1, 2, 3]


def test_each_call_gets_its_own_copy_of_what_is_pickled(executor):
    class Pose:
        marks = 0

    def grow(items):
        items.append(0)
        return len(items)

    def count():
        nonlocal calls
        calls += 1
        return calls

    def mark():
        Pose.marks += 1
        return Pose.marks

    calls = 0
    for function in partial(grow, []), count, mark:
        assert [executor.submit(function).result() for _ in range(6)] == [1] * 6


def test_errors_and_crashes_raise_in_their_own_futures(executor):
    def picky():
        raise Picky(code=7)

    crash, division = executor.submit(os._exit, 3), executor.submit(lambda: 1 / 0)
    with pytest.raises(shardline.Crashed, match="exited with code 3"):
        crash.result()
    assert isinstance(division.exception(), ZeroDivisionError)
    assert "1 / 0" in str(division.exception().__cause__)
    assert repr(executor.submit(picky).exception()) == "Picky('code 7')"
    assert isinstance(executor.submit(sys.exit, 1).exception(), SystemExit)
    assert "pickle" in str(executor.submit(lambda: (n for n in ())).exception())
    with open(__file__) as file:
        with pytest.raises(shardline.Invalid, match="cannot be copied"):
            executor.submit(len, file)
        with pytest.raises(shardline.Invalid, match="'file' holds"):
            executor.submit(lambda: file.read())
    assert executor.submit(abs, -1).result() == 1


def test_large_arguments_and_results_are_values_that_are_stored_once(space, worker):
    weights = numpy.arange(1_000_000)

    def update(array, n):
        array += n
        return array + weights

    with space.executor() as executor:
        futures = [executor.submit(update, weights, n) for n in range(4)]
        assert [value.size for value in space.values()] == [weights.nbytes]
        with worker():
            for n, future in enumerate(futures):
                assert (future.result() == 2 * (weights + n)).all()
    assert_empty(space)


def test_only_a_call_that_no_worker_holds_is_cancelled(space, worker):
    with space.executor() as executor:
        cancelled, running = (executor.submit(space.take, "go") for _ in range(2))
        assert cancelled.cancel()
        assert wait([cancelled], 0).done
        with worker():
            eventually(lambda: space.count(*tuples.CALLS).claimed)
            assert not running.cancel()
            space.out("go")
            assert running.result() == ("go",)
        futures = [executor.submit(int) for _ in range(5)]
        executor.shutdown(cancel_futures=True)
    assert all(future.cancelled() for future in futures)
    assert_empty(space)


def test_a_call_does_not_contain_the_clients_address_or_token(space, shardline_cluster):
    executor = space.executor("look")
    executor.submit(lambda: space.out("done"))
    assert shardline_cluster.nodes[0].encode() not in b"".join(space.read(*tuples.CALLS)[3:])
    executor.shutdown(cancel_futures=True)


def test_a_name_gives_a_killed_program_its_futures_back(space, spawn, worker):
    notebook = spawn("""
        executor = space.executor("screen")
        def dock(n, receptor):
            space.out("ran", n, True)
            return n, receptor
        futures = [executor.submit(dock, n, bytes(1 << 20)) for n in range(6)]
        print(futures[2].cancel())
        input()
    """)
    assert notebook.stdout.readline() == "True\n"
    notebook.kill()
    for is_first in True, False:
        with space.executor("screen", processes=int(is_first)) as executor:
            futures = executor.futures()
            wait(futures)
            assert futures.pop(2).cancelled()
            assert [f.result() for f in futures] == [(n, bytes(1 << 20)) for n in (0, 1, 3, 4, 5)]
            if not is_first:
                executor.clear()
    assert space.count("ran", int, bool).waiting == 5
    assert_empty(space)


def test_a_call_that_was_recorded_and_never_sent_runs_after_a_restart(space, spawn):
    notebook = spawn("""
        import os
        from shardline._futures.mailbox import NamedMailbox
        NamedMailbox._send_once = lambda *_: os._exit(0)
        space.executor("screen").submit(abs, -7)
    """)
    notebook.wait()
    with space.executor("screen", processes=1) as executor:
        assert [future.result() for future in executor.futures()] == [7]


def test_closing_the_space_withdraws_unnamed_calls(space, shardline_cluster):
    with shardline.connect(shardline_cluster.nodes, space=space.name) as other:
        future = other.executor().submit(len, bytes(1 << 20))
        space.read(*tuples.CALLS)
    assert isinstance(future.exception(), BrokenExecutor)
    assert_empty(space)


def test_a_program_waits_for_its_unnamed_calls_before_it_ends(space, run):
    run("space.executor(processes=1).submit(space.out, 'done')")
    assert space.try_take("done")
    assert_empty(space)


def test_a_program_waits_for_an_executor_that_is_tidying(space, run):
    run("""
        import os, threading, time
        executor, tidying = space.executor(processes=1), threading.Event()
        close = executor._mailbox.close

        def close_slowly(*args, **keys):
            tidying.set()
            time.sleep(1)
            close(*args, **keys)

        executor._mailbox.close = close_slowly
        executor.submit(len, os.urandom(100_000))
        executor.shutdown(wait=False)
        tidying.wait()
    """)
    assert_empty(space)


def test_emptying_the_space_breaks_an_executor(space):
    with space.executor() as executor:
        future = executor.submit(int)
        space.read(*tuples.CALLS)
        space.empty_space(space.name)
        assert isinstance(future.exception(), BrokenExecutor)


def test_a_refused_call_raises_in_its_future(space):
    space.out("filler")
    space.set_space(space.name, max_bytes=1)
    with space.executor() as executor:
        assert isinstance(executor.submit(int).exception(), shardline.DiskFull)


@pytest.mark.parametrize("name", [None, "sweep"])
def test_a_crash_at_the_quota_fails_only_its_future(space, worker, name):
    probe = tuples.CALL, "probe", 0, b"", b""
    with space.executor(name) as executor:
        crash, other = executor.submit(os._exit, 1), executor.submit(abs, -1)
        eventually(lambda: space.count(*tuples.CALLS).waiting == 2)
        # The filler alone is the quota, and the calls stay within the margin that allows claims.
        calls = space.usage()[space.name].bytes
        pieces = 1000 + calls // 100
        space.out_many([(os.urandom(1000),) for _ in range(pieces)])
        space.set_space(space.name, max_bytes=1000 * pieces)
        with pytest.raises(shardline.DiskFull):  # The calls' shard hears of the filler shortly.
            eventually(lambda: space.out(*probe, delay=3600))
        space.cancel(*probe)
        with worker():
            assert isinstance(crash.exception(30), shardline.Crashed)
            assert other.result(30) == 1
        executor.clear()
    assert_empty(space)


def test_a_pause_does_not_hold_up_cancel(space):
    space.pause(*tuples.CALLS)
    with space.executor() as executor:
        assert executor.submit(int).cancel()
    space.out(tuples.CALL, "sweep", 1, b"", b"")
    assert space.try_claim(*tuples.CALLS, timeout=30) is None, "a named executor cancels with this"


def test_calls_may_be_spread_and_reordered(space, worker):
    for bag in tuples.CALLS, ("shardline.outcome/sweep", int, int, bytes):
        space.set_bag(*bag, width="wide")
    with space.executor("sweep") as executor:
        early = executor.map(abs, range(300))
        assert space.move(*tuples.CALLS, priority=1) == 300
        late = executor.map(abs, range(300, 600))
        with worker():
            assert [*early, *late] == list(range(600))


def test_futures_are_exact_while_a_node_and_a_worker_are_killed(trio):
    command = [sys.executable, "-m", "shardline.worker", "--addr", trio.addresses]
    with trio.connect() as space, subprocess.Popen(command) as doomed:
        try:
            with space.executor(processes=1) as executor:
                futures = []
                for n in range(3000):
                    futures.append(executor.submit(scaled, n))
                    if n == 1500:
                        futures[500].result()
                        doomed.send_signal(signal.SIGKILL)
                        trio.kill(trio.nodes[0])
        finally:
            doomed.kill()
        assert [future.result() for future in futures] == list(range(3000))


def test_asyncio_awaits_calls(space):
    async def main():
        with shardline.aio.Space(space._client, space.name).executor(processes=1) as executor:
            return await asyncio.get_running_loop().run_in_executor(executor, scaled, 5)

    assert asyncio.run(main()) == 5


def test_eval_writes_its_tuple_once_a_worker_for_that_has_run_it(either_api, space, worker):
    model = bytes(1 << 20)
    either_api.eval("result", 17, lambda: len(model))
    with pytest.raises(shardline.Invalid):
        either_api.eval("result", int, lambda: 1)
    assert space.try_read("result", int, int) is None
    with worker():
        assert space.take("result", int, int) == ("result", 17, 1 << 20)
        space.wait(*tuples.CALLS)
        assert_empty(space)
        either_api.eval("result", lambda: 1 / 0)
        space.wait(*tuples.CALLS, allow_parked=True)
    assert "ZeroDivisionError" in next(space.parked(*tuples.CALLS)).error


def test_joblib_scikit_learn_and_optuna(run):
    run("""
        import os, joblib, optuna
        from sklearn.datasets import make_classification
        from sklearn.ensemble import RandomForestClassifier
        from sklearn.model_selection import GridSearchCV

        X, y = make_classification(400, random_state=0)
        forest = RandomForestClassifier(5, random_state=0)
        search = GridSearchCV(forest, {"max_depth": [1, 3, 5]}, cv=3)
        scores = lambda: list(search.fit(X, y).cv_results_["mean_test_score"])
        alone = scores()
        with space.executor(processes=2) as executor, joblib.parallel_config("shardline"):
            assert scores() == alone
            where = joblib.delayed(lambda n: (n, os.getpid()))
            ran = joblib.Parallel()(map(where, range(600)))
            assert [n for n, pid in ran if pid != os.getpid()] == list(range(600))
            try:
                assert not joblib.Parallel(2)(joblib.delayed(divmod)(1, n) for n in range(9))
            except ZeroDivisionError:
                pass

            loss = lambda x: (x - 2) ** 2
            study = optuna.create_study()
            objective = lambda trial: executor.submit(loss, trial.suggest_float("x", 0, 4)).result()
            study.optimize(objective, n_trials=20, n_jobs=4)
            assert [t.value == loss(t.params["x"]) for t in study.trials] == [True] * 20
    """)


def test_a_named_map_keeps_its_calls_when_its_reader_stops(space):
    with space.executor(name="sweep") as executor:
        with pytest.raises(concurrent.futures.TimeoutError):
            next(executor.map(abs, range(3), timeout=0))
        waiting = space.count(*tuples.CALLS).waiting
        executor.clear()
    assert waiting == 3


def test_a_call_does_not_carry_the_cache_of_source_files(run):
    printed = run("""
        import linecache
        linecache.cache["<generated>"] = 0, None, ["#" * 100_000], "<generated>"
        space.executor("look").submit(int)
        print(list(space.values()))
    """)
    assert printed == "[]\n"
