"""`space.work(batch=...)`."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
import pyarrow
import pytest

import shardline


def load(space, count):
    space.out_many(("job", n) for n in range(count))


def test_columns_and_single_results_count_once(either_api):
    def score(jobs):
        ids = numpy.array(jobs.column(1))
        jobs.out_columns("result", ids, ids * numpy.float32(jobs.state), pyarrow.array(["é"] * 100))
        jobs[-1].out("size", len(jobs), jobs[0].reads[0][1])
        for job in jobs:
            job.update(shardline.add(("done", int), 1, 1, initial=("done", 0)))

    space = either_api
    load(space, 1000)
    space.out("param", 7)
    options = {"batch": 100, "processes": 2, "reads": [("param", int)], "until_done": True}
    space.work(score, "job", int, setup=lambda: 0.5, **options)
    stored = sorted(space.scan("result", int, float, str))
    assert stored == [("result", n, n / 2, "é") for n in range(1000)]
    assert list(space.scan("size", int, int)) == [("size", 100, 7)] * 10
    assert space.read("done", int) == ("done", 1000)


@pytest.mark.parametrize(
    ("fault", "says"),
    [
        ("raise", "bad molecule"),
        ("crash", "SIGKILL"),
        ("hang", "time limit"),
        ("fail", "no score"),
        ("column", "None"),
    ],
)
def test_only_the_bad_job_is_charged(space, fault, says):
    def score(jobs):
        ids = jobs.column(1)
        jobs.out_columns("result", ids, [job.failures for job in jobs])
        if 5 not in ids:
            return
        if fault == "raise":
            raise ValueError("bad molecule")
        if fault == "crash":
            os.kill(os.getpid(), signal.SIGKILL)
        if fault == "hang":
            time.sleep(600)
        if fault == "column":
            jobs.out_columns("other", [None if n == 5 else n for n in ids])
        jobs[ids.index(5)].fail("no score")

    load(space, 8)
    limit = 3 if fault == "hang" else None
    with pytest.raises(shardline.Parked):
        space.work(score, "job", int, batch=4, tries=1, time_limit=limit, until_done=True)
    assert sorted(space.scan("result", int, int)) == [("result", n, 0) for n in range(8) if n != 5]
    [parked] = space.parked("job", int)
    assert parked.tuple == ("job", 5)
    assert says in parked.error


def test_rows_that_no_message_could_carry_are_stored(space):
    load(space, 20)
    space.work(
        lambda jobs: jobs.out_columns("pose", jobs.column(1), [bytes(900_000)] * len(jobs)),
        *("job", int),
        batch=20,
        until_done=True,
    )
    assert space.count("pose", int, bytes).waiting == 20


def test_a_limit_cuts_the_last_batch_short(space):
    load(space, 100)
    space.work(lambda jobs: jobs[0].out("size", len(jobs)), "job", int, batch=10, limit=25)
    assert sorted(size for _, size in space.scan("size", int)) == [5, 10, 10]
    assert space.count("job", int) == (75, 0, 0)


@pytest.mark.parametrize("options", [{"batch": 0}, {"batch_wait": 1}])
def test_bad_options_are_refused(space, options):
    with pytest.raises(shardline.Invalid, match="batch"):
        space.work(print, "job", int, **options)


def test_batches_and_their_records_count_once_while_a_node_dies(trio):
    def score(jobs):
        if 1000 in jobs.column(1):
            space.out("halfway")
            space.read("killed")
        jobs.out_columns("result", jobs.column(1))

    with shardline.connect(trio.nodes[0]) as space, ThreadPoolExecutor() as pool:
        space.set_bag("job", int, width="wide")
        for first in range(0, 3000, 50):
            space.out_many(("job", n) for n in range(first, first + 50))
        options = {"batch": 200, "processes": 2, "record": True, "until_done": True}
        worker = pool.submit(space.work, score, "job", int, **options)
        space.read("halfway")
        trio.kill(trio.nodes[0])
        space.out("killed")
        worker.result()
        assert sorted(space.scan("result", int)) == [("result", n) for n in range(3000)]
        counted = [each.tuple for each in space.history("job", int) if each.ending == "finished"]
        assert sorted(counted) == [("job", n) for n in range(3000)]


def test_a_job_that_kills_the_whole_worker_is_parked_without_its_batch(space, spawn):
    code = """
        import os, signal, time
        program = os.getpid()
        def score(jobs):
            if 50 in jobs.column(1):
                os.kill(os.getppid(), signal.SIGSTOP)
                os.system(f"kill -KILL {program} {os.getppid()}")
                time.sleep(600)
            jobs.out_columns("result", jobs.column(1))
        ending = {"until_done": True, "allow_parked": True}
        space.work(score, "job", int, batch=64, batch_wait=0, lease=1, tries=1, **ending)
    """
    load(space, 100)
    while (code_at_exit := spawn(code).wait()) != 0:
        assert code_at_exit == -signal.SIGKILL
    assert [job.tuple for job in space.parked("job", int)] == [("job", 50)]
    assert space.count("result", int).waiting == 99
