"""Only a sound process blames a job, and a retry goes to another worker."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from importlib import import_module

import pytest

import shardline
from support import eventually

pytestmark = pytest.mark.usefixtures("own_cache")


def predict(number):
    """Stand in for a library that refuses everything in its process after one error."""
    sys.context_is_lost = number % 10 == 3 or hasattr(sys, "context_is_lost") or None
    if sys.context_is_lost:
        raise RuntimeError(f"failed at {number}")
    del sys.context_is_lost
    return number


@pytest.mark.parametrize("batch", [None, 8])
def test_a_job_that_breaks_its_process_parks_no_other(space, batch):
    def score(given):
        for job in given if batch else [given]:
            predict(job.tuple[1])

    space.out_many(("job", n) for n in range(20))
    space.work(score, "job", int, batch=batch, tries=1, until_done=True, allow_parked=True)
    assert sorted(job.tuple[1] for job in space.parked("job", int)) == [3, 13]


def test_a_call_that_breaks_its_process_fails_no_other(space):
    with space.executor(processes=1) as executor:
        futures = [executor.submit(predict, n) for n in range(20)]
    errors = [str(error) for future in futures if (error := future.exception())]
    assert errors == ["failed at 3", "failed at 13"]


def test_a_lone_worker_runs_a_call_that_raises_once(space, tmp_path):
    def fail():
        with (tmp_path / "runs").open("a") as runs:
            runs.write("x")
        raise KeyError("mine")

    with space.executor(processes=2) as executor, pytest.raises(KeyError, match="mine"):
        executor.submit(fail).result()
    assert (tmp_path / "runs").read_text() == "x"


def test_a_call_whose_own_call_raises_is_excused_only_once(space, tmp_path):
    def outer(runs):
        with runs.open("a") as file:
            file.write("x")
        if len(runs.read_text()) < 6:  # Otherwise it might never end.
            with space.executor() as inner:
                inner.submit(int, "no number").result()

    with space.executor(processes=2) as executor:
        # The first call leaves both processes with a failure as their last run.
        for runs in tmp_path / "first", tmp_path / "second":
            assert isinstance(executor.submit(outer, runs).exception(), ValueError)
            assert len(runs.read_text()) <= 2


@contextmanager
def workers(space, cluster, tmp_path, paths):
    """Run a worker of futures for each import path."""
    where = "--addr", cluster.addresses, "--space", space.name
    with ExitStack() as running, space.executor() as executor:
        for path in paths:
            command = [sys.executable, "-m", "shardline.worker", *where]
            env = os.environ | {"PYTHONPATH": path}
            process = running.enter_context(subprocess.Popen(command, cwd=tmp_path, env=env))
            running.callback(process.terminate)

        def meet(n):
            (tmp_path / f"met{n}").touch()
            while len(list(tmp_path.glob("met*"))) < len(paths):
                time.sleep(0.01)

        list(executor.map(meet, range(len(paths))))
        yield executor


def test_workers_without_a_library_fail_no_call(space, shardline_cluster, tmp_path):
    def score(n):
        import_module("scoring_library")
        time.sleep(0.05)
        return n

    (site := tmp_path / "site").mkdir()
    (site / "scoring_library.py").touch()
    with workers(space, shardline_cluster, tmp_path, [str(site), "", ""]) as executor:
        assert list(executor.map(score, range(20))) == list(range(20))
        with pytest.raises(ValueError, match="invalid literal"):
            executor.submit(int, "every worker raises").result()


def test_each_try_has_an_empty_scratch_folder(space, tmp_path, monkeypatch):
    def dock(job):
        os.chdir(job.scratch)
        job.out("found", len(os.listdir()), str(job.scratch))
        (job.scratch / "poses").mkdir()
        (job.scratch / "ligand").touch()
        if job.tuple[1] == 2 and not job.failures:
            os._exit(1)

    monkeypatch.setenv("TMPDIR", str(tmp_path))
    space.out_many(("job", n) for n in range(5))
    space.work(dock, "job", int, processes="auto", until_done=True)
    found = list(space.scan("found", int, str))
    assert [files for _, files, _ in found] == [0] * 5
    assert all(folder.startswith(str(tmp_path)) for _, _, folder in found)
    eventually(lambda: not list(tmp_path.glob("*scratch*")))


def test_an_exception_waits_for_a_busy_worker(space, shardline_cluster, tmp_path):
    def occupy():
        (tmp_path / "busy").write_text(os.environ["PYTHONPATH"])
        while not (tmp_path / "free").exists():
            time.sleep(0.01)

    def needs_the_busy_worker():
        if os.environ["PYTHONPATH"] != (tmp_path / "busy").read_text():
            raise FileNotFoundError("this worker lacks the receptor")

    with workers(space, shardline_cluster, tmp_path, ["one", "other"]) as executor:
        executor.submit(occupy)
        eventually((tmp_path / "busy").exists)
        future = executor.submit(needs_the_busy_worker)
        time.sleep(8)  # This outlasts the wait of any other retry.
        (tmp_path / "free").touch()
        assert future.exception() is None


def test_a_call_that_a_call_awaits_is_left_to_no_other_worker(space, shardline_cluster, tmp_path):
    def inner():
        with (tmp_path / "runs").open("a") as runs:
            runs.write("x")
        raise KeyError("mine")

    def outer():
        with space.executor() as own:
            return type(own.submit(inner).exception())

    with workers(space, shardline_cluster, tmp_path, ["one", "other"]) as executor:
        assert executor.submit(outer).result(60) is KeyError
    assert (tmp_path / "runs").read_text() == "x"


def test_a_loop_says_which_read_its_jobs_wait_for(space, caplog):
    def write_once_told():
        eventually(lambda: "have a match: ('parm', 7)" in caplog.text)
        space.out("parm", 7)

    space.out("job", 7)
    with ThreadPoolExecutor() as pool:
        written = pool.submit(write_once_told)
        reads = [("parm", shardline.field(1))]
        for job in space.jobs("job", int, reads=reads, max_age=2, limit=1, idle_timeout=30):
            job.finish()
        written.result()
