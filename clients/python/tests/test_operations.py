"""Every operation on a running cluster, through both APIs."""

import inspect

import numpy as np
import pytest

import shardline
from shardline import ANY, aio
from shardline._requests import operations
from shardline._transport import wire
from shardline._transport.link import Link


@pytest.fixture
def space(either_api):
    return either_api


def test_the_two_apis_have_the_same_methods_and_parameters():
    def surface(owner):
        return {
            name: list(inspect.signature(member).parameters.values())
            for name, member in inspect.getmembers(owner, inspect.isfunction)
            if not name.startswith("_")
        }

    assert surface(aio.Space) == surface(shardline.Space)
    assert surface(aio.Job) == surface(shardline.Job)


@pytest.mark.parametrize("pattern", [("job", int), (ANY, int)])
def test_acknowledge_frees_a_named_take(space, pattern):
    for take, arguments in (space.take, {"id": "a"}), (space.take_many, {"id": "b", "limit": 3}):
        space.out("job", 1)
        assert take(*pattern, **arguments) == take(*pattern, **arguments)
        space.acknowledge(*pattern, **arguments)
        with pytest.raises(shardline.OutcomeUnknown, match="acknowledged"):
            take(*pattern, **arguments)


@pytest.mark.parametrize("pattern", [("job", int, str), (ANY, ..., str)])
def test_out_read_and_take(space, pattern):
    assert space.try_read(*pattern) is None
    assert space.try_take(*pattern) is None
    for read, take in (space.read, space.take), (space.try_read, space.try_take):
        space.out("job", 17, "CCO")
        assert read(*pattern) == take(*pattern) == ("job", 17, "CCO")
    for waits in space.read, space.take, space.claim:
        with pytest.raises(shardline.Timeout):
            waits(*pattern, timeout=0.05)
    space.out("job", 18, "C")
    assert space.count(*pattern) == (1, 0, 0)


def test_a_scan_keeps_its_order_when_its_pages_shrink_and_grow(space):
    sizes = [100] * 15_000 + [20_000] * 400 + [10] * 100_000
    rows = [("row", i, "x" * size) for i, size in enumerate(sizes)]
    space.out_many(rows)
    assert next(space.scan("row", int, str)) == rows[0]
    assert list(space.scan("row", int, str)) == rows


def test_a_scan_stays_in_the_space_that_it_began_in(space):
    rows = [(f"row{i % 8}", i, "x" * 20_000) for i in range(1000)]
    space.out_many(rows)
    scan = space.scan(str, int, str)
    next(scan)
    space.drop_space(space.name)
    space.create_space(space.name)
    space.out("new", 1, "x")
    with pytest.raises(shardline.NoSpace):
        list(scan)


def test_batches_larger_than_a_request(space):
    rows = [("row", i, "x" * 1000) for i in range(6000)]
    space.out_many(iter(rows))
    assert list(space.scan("row", int, str)) == rows
    taken = space.take_many("row", int, str, limit=10)
    assert len(taken) == 10
    while batch := space.try_take_many("row", int, str, limit=5000):
        taken += batch
    assert taken == rows


def test_a_bad_tuple_in_a_batch_changes_nothing(space):
    with pytest.raises(shardline.InvalidField, match="tuple 1: field 1: NoneType"):
        space.out_many([("row", 1), ("row", None)])
    space.out_many([])
    assert space.count("row", int).waiting == 0


def test_rows_of_a_numpy_array(space):
    space.out_many(np.arange(4).reshape(2, 2))
    assert sorted(space.scan(int, int)) == [(0, 1), (2, 3)]


def test_a_named_request_takes_effect_once(space):
    for _ in range(2):
        space.out("job", 1, id="write")
    space.out("job", 2)
    assert space.take("job", int, id="take") == space.take("job", int, id="take") == ("job", 1)
    assert space.count("job", int).waiting == 1
    with pytest.raises(shardline.IDMismatch):
        space.out("job", 3, id="write")


def test_updates(space):
    count, best = ("count", int), ("best", float, str)
    assert space.update(shardline.add(count, 1, 2, initial=("count", 40))) == (("count", 42), True)
    assert not space.update(shardline.swap(count, ("count", 1), ("count", 2))).changed
    assert space.update(shardline.swap(count, ("count", 42), ("count", 2**63 - 1))).changed
    with pytest.raises(shardline.Overflow):
        space.update(shardline.add(count, 1, 1))
    with pytest.raises(shardline.Timeout):
        space.update(shardline.keep_max(best, 1, ("best", 1.0, "a")), timeout=0.05)
    space.out("best", 0.0, "")
    assert space.update(shardline.keep_max(best, 1, ("best", 1.0, "a"))).changed
    assert space.update(shardline.keep_min(best, 1, ("best", 2.0, "b"))).tuple[2] == "a"


def test_a_finished_job_writes_its_results_once(space):
    space.out("job", 1)
    with space.claim("job", int) as job:
        job.out("result", 1)
        job.out_many([("result", 2)])
        job.update(shardline.add(("done", int), 1, 1, initial=("done", 0)))
        assert space.count("job", int) == (0, 1, 0)
        assert space.try_read("result", int) is None
    space.wait("job", int)
    assert list(space.scan("result", int)) == [("result", 1), ("result", 2)]
    assert space.read("done", int) == ("done", 1)
    with pytest.raises(shardline.ClaimLost):
        job.finish()
    with pytest.raises(shardline.ClaimLost):
        job.out("result", 3)


def test_failures_park_a_job_and_releases_do_not(space):
    space.out("job", 1)
    space.claim("job", int, tries=2).release()
    with pytest.raises(ZeroDivisionError), space.claim("job", int, tries=2) as job:
        job.out("result", 1 / job.failures)
    job = space.claim("job", int, tries=2)
    assert job.failures == 1
    assert job.fail("é" * 5000)
    assert list(space.parked("job", int)) == [(("job", 1), 2, "é" * 2048)]
    assert space.requeue("job", int) == 1
    assert space.count("job", int) == (1, 0, 0)


@pytest.mark.parametrize(
    ("error", "keep_going"), [(KeyboardInterrupt, True), (shardline.DiskFull, False)]
)
def test_what_is_not_the_jobs_fault_counts_no_try_and_stops_the_loop(space, error, keep_going):
    space.out("job", 1)
    with pytest.raises(error), next(space.jobs("job", int, keep_going=keep_going, tries=1)):
        raise error
    assert space.count("job", int) == (1, 0, 0)


def test_a_refused_finish_fails_the_job(space):
    space.out("job", 1)
    with pytest.raises(shardline.Invalid), space.claim("job", int, tries=1) as job:
        job.update(shardline.add((ANY, int), 1, 1, initial=("done", 0)))
    assert space.count("job", int) == (0, 0, 1)


def test_a_detached_claim_is_ended_from_elsewhere(space, shardline_cluster):
    space.out_many([("job", 1), ("job", 2)])
    with shardline_cluster.connect(space.name) as other:
        ids = [job.id for job in other.claim_many("job", int, limit=5, detached=True)]
    assert space.count("job", int) == (0, 2, 0)
    for job in map(space.resume, ids):
        job.renew()
        job.finish(id=job.id)
        job.finish(id=job.id)
    assert space.count("job", int) == (0, 0, 0)


def test_a_job_past_its_max_age_is_lost_with_a_clear_error(space):
    space.out("job", 1)
    job = space.claim("job", int, max_age=1)
    job.out("result", 1)
    assert space.read("job", int) == ("job", 1)
    with pytest.raises(shardline.ClaimLost), job:
        pass
    assert space.try_read("result", int) is None


def test_a_job_loop_runs_a_campaign_to_its_end(space):
    space.out_many(("job", i) for i in range(50))
    for job in space.jobs("job", int, until_done=True, allow_parked=True, keep_going=True, tries=2):
        with job:
            job.out("result", job.tuple[1], 10 // (job.tuple[1] - 7))
    assert sorted(row[1] for row in space.scan("result", int, int)) == [*range(7), *range(8, 50)]
    assert space.count("job", int) == (0, 0, 1)


def test_a_job_loop_that_stops_keeps_no_job(space):
    space.out_many(("job", i) for i in range(20))
    for job in space.jobs("job", int, limit=5):
        with job:
            pass
    assert space.count("job", int) == (15, 0, 0)
    for done, job in enumerate(space.jobs("job", int), 1):
        with job:
            if done == 5:
                break
    assert space.count("job", int) == (10, 0, 0)
    assert list(space.jobs("none", int, idle_timeout=0.05)) == []


def test_spaces(space):
    name = space.name + "-keyed"
    keyed = space.create_space(name, {"job": 1})
    assert space.spaces()[name] == {"job": 1}
    with pytest.raises(shardline.Exists):
        space.create_space(name)
    keyed.out_many(("job", i) for i in range(30))
    assert sorted(keyed.take("job", int)[1] for _ in range(20)) == sorted(
        set(range(30)) - {i for _, i in keyed.scan("job", int)}
    )
    assert space.count("job", int).waiting == 0
    space.empty_space(name)
    assert keyed.count("job", int).waiting == 0
    space.drop_space(name)
    with pytest.raises(shardline.NoSpace):
        keyed.out("job", 1)
    assert space.status()["nodes"][0]["up"]


@pytest.mark.parametrize(
    "bad", [{"timeout": -1}, {"timeout": "1"}, {"id": ""}, {"id": 7}, {"lease": 0}, {"tries": 0}]
)
def test_a_bad_argument_is_named(space, bad):
    with pytest.raises(shardline.Invalid, match=next(iter(bad))):
        space.claim("job", int, **bad)


def test_a_batch_of_more_small_tuples_than_a_request_holds(space):
    trials = [("trial", i) for i in range(300_000)]
    with pytest.raises(shardline.TooLarge):
        space.out_many(trials, id="trials")
    space.out_many(trials)
    assert space.count("trial", int).waiting == len(trials)


@pytest.mark.parametrize("error", [shardline.DiskFull, shardline.Timeout, shardline.Closed])
def test_an_operation_that_stops_partway_does_not_say_that_nothing_changed(
    space, error, monkeypatch
):
    def stop_after(requests):
        def submit(link, call):
            nonlocal requests
            requests -= 1
            if requests < 0:
                raise error("no more")
            real_submit(link, call)

        monkeypatch.setattr(Link, "submit", submit)

    real_submit = Link.submit
    monkeypatch.setattr(wire, "MAX_REQUEST_TUPLES", 2)
    monkeypatch.setattr(wire, "MAX_BATCH_TUPLES", 1)
    jobs = [("job", i) for i in range(5)]
    stop_after(0)
    with pytest.raises(error):
        space.out_many(jobs)
    stop_after(1)
    with pytest.raises(shardline.OutcomeUnknown, match="2 tuples were stored"):
        space.out_many(jobs)
    stop_after(3)
    for job in space.claim_many("job", int, limit=5, tries=1):
        job.fail("bad")
    stop_after(3)  # It counts, finds the shards with matches, and makes one step.
    with pytest.raises(shardline.OutcomeUnknown, match="1 jobs were put back"):
        space.requeue("job", int)
    monkeypatch.undo()
    assert space.count("job", int) == (1, 0, 1)


@pytest.mark.parametrize("last", [[("result", None)], [("result", bytes(1_000_000))] * 5])
def test_refused_results_are_not_written_with_the_job(space, last):
    space.out("job", 1)
    with space.claim("job", int) as job, pytest.raises(shardline.Refused):
        job.out_many([("result", 1), *last])
    assert space.count("result", ANY).waiting == 0


@pytest.mark.parametrize(
    "begin",
    [
        lambda name: operations.requeue(name, ("job", int), None),
        lambda name: operations.move(name, ("job", int), 5, None, None),
        lambda name: operations.cancel(name, ("job", int), None),
    ],
    ids=["requeue", "move", "cancel"],
)
def test_later_batches_stay_in_the_first_ones_space(shardline_space, begin):
    space = shardline_space
    space.out_many([("job", 0), ("job", 1)])
    space.claim("job", int, tries=1).fail("bad")
    steps = begin(space.name)
    second = steps.send(space._run(next(steps), None))
    space.drop_space(space.name)
    space.create_space(space.name)
    space.out("job", 2)
    with pytest.raises(shardline.NoSpace):
        space._run(second, None)
    assert space.count("job", int).waiting == 1
