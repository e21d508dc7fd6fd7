"""The rules of worker loops: broken machines, bad jobs, suspects and the end of a campaign."""

import gc
import json
import multiprocessing
import os
import pickle
import queue
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from concurrent.futures import TimeoutError as FutureTimeout
from contextlib import suppress
from urllib.request import urlopen

import pytest

import shardline
from shardline import ANY
from shardline._jobs import campaign, health, judge, pool_failures, unended
from shardline._jobs.process_jobs import neighbours
from shardline._transport import wire
from support import assert_all_back, eventually, for_each


@pytest.fixture(autouse=True)
def short_pauses(monkeypatch):
    monkeypatch.setattr(health, "_PAUSE_SECONDS", 0.001)
    monkeypatch.setattr(health, "_REPEAT_PAUSE_SECONDS", 0.001)
    monkeypatch.setattr(judge, "_FIRST_BACK_OFF_MILLIS", 1)


def run(space, pattern=("job", int), is_bad=lambda _: False, **options):
    for job in space.jobs(*pattern, until_done=True, keep_going=True, **options):
        with job:
            if is_bad(job.tuple[1]):
                raise OSError("no licence")
            job.out("result", job.tuple[1])


def tries_used(space):
    eventually(lambda: space.count("job", int).delayed == 0)
    return sum(job.failures for job in space.claim_many("job", int, limit=1000))


def raising(job):
    with job:
        raise OSError("no licence")


def catching(job):
    with suppress(OSError):
        raising(job)


@pytest.mark.parametrize(
    ("fail", "keep_going"),
    [(raising, True), (catching, False), (lambda job: job.fail("no licence"), False)],
)
def test_a_broken_machine_stops_and_spares_the_jobs(either_api, space, fail, keep_going):
    space.out_many(("job", i) for i in range(30))
    with pytest.raises(shardline.WorkerFailing, match="no licence"):
        for_each(either_api, fail, keep_going=keep_going)
    assert_all_back(space, 30)
    assert tries_used(space) == 3


def test_a_broken_machine_stops_when_its_jobs_run_in_a_pool(space):
    space.out_many(("job", i) for i in range(10))
    with multiprocessing.get_context("fork").Pool(1) as pool:
        with pytest.raises(shardline.WorkerFailing):
            for_each(space, lambda job: pool.apply(raising, [job]), keep_going=True)
        assert tries_used(space) == 3


def test_a_loop_stops_when_it_feeds_a_broken_pool_and_never_checks(space, monkeypatch):
    monkeypatch.setattr(pool_failures, "STALL_SECONDS", 0.2)
    space.out_many(("job", i) for i in range(30))
    pool = ProcessPoolExecutor(2, multiprocessing.get_context("fork"))
    with pool, pytest.raises(shardline.WorkerFailing, match="comes back undone"):
        for_each(space, lambda job: pool.submit(raising, job))
    assert space.count("job", int) == (30, 0, 0)


def failing_negatives(job):
    with job:
        if job.tuple[1] < 0:
            raise RuntimeError("no licence")


@pytest.mark.parametrize(("bad", "good_after"), [(8, 0), (1, 0), (8, 1)])
def test_a_loop_raises_for_the_jobs_that_its_pool_parks(space, bad, good_after):
    space.out_many(("job", n) for n in [1, 2, *range(-bad, 0), *range(good_after)])
    pool = ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
    with pool, pytest.raises(shardline.Parked):
        for_each(
            space,
            lambda job: pool.submit(failing_negatives, job).result(),
            tries=1,
            keep_going=True,
        )
    assert space.count("job", int) == (0, 0, bad)


def writing_itself_again(job):
    with job:
        job.out(*job.tuple)


def test_a_pool_whose_jobs_renew_themselves_is_not_broken(space, monkeypatch):
    monkeypatch.setattr(pool_failures, "STALL_SECONDS", 0)
    space.out("job", 1)
    pool = ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
    with pool, pytest.raises(shardline.Unfinished, match="limit"):
        for_each(space, lambda job: pool.submit(writing_itself_again, job), limit=20)
    assert space.count("job", int) == (1, 0, 0)


def test_a_worker_whose_failed_jobs_others_finish_ends_with_an_error(either_api, space):
    def fail_until_a_healthy_worker_comes(job):
        job.fail("no licence")
        if job.tuple[1] == 9:
            run(space)

    space.out_many(("job", i) for i in range(20))
    with pytest.raises(shardline.WorkerFailing):
        for_each(either_api, fail_until_a_healthy_worker_comes)
    assert space.count("result", int).waiting == 20


def test_a_job_is_left_for_a_worker_that_is_waiting(space, shardline_cluster):
    def is_waiting():
        with urlopen(f"http://{shardline_cluster.nodes[0]}/v1/bags") as reply:
            return any(row["space"] == space.name for row in json.load(reply)["blocked"])

    space.out("job", 1)
    job = next(space.jobs("job", int, tries=1))
    with ThreadPoolExecutor() as threads:
        healthy = threads.submit(space.claim, "job", int, timeout=30)
        eventually(is_waiting)
        assert not job.fail("no licence")
        assert healthy.result().failures == 0


@pytest.mark.parametrize("bad", [range(20), range(20, 40), range(0, 40, 2)])
@pytest.mark.parametrize("tries", [1, 3])
def test_bad_jobs_are_parked_and_do_not_stop_a_healthy_worker(either_api, bad, tries, caplog):
    either_api.out_many(("job", i) for i in range(40))
    with pytest.raises(shardline.Parked):
        run(either_api, is_bad=bad.__contains__, tries=tries)
    assert sorted(job.tuple[1] for job in either_api.parked("job", int)) == list(bad)
    assert either_api.count("result", int).waiting == 20
    run(either_api, allow_parked=True)
    assert "parked jobs of ('job', int): 20" in caplog.text


def test_a_bad_job_is_parked_by_workers_that_exit_at_their_first_failure(space):
    space.out_many(("job", i) for i in range(10))
    for _ in range(20):
        with pytest.raises(OSError, match="no licence"):
            raising(next(space.jobs("job", int, tries=2)))
    assert space.count("job", int) == (0, 0, 10)


@pytest.mark.parametrize(
    ("pattern", "matching", "twin"),
    [
        (("job", int, float), [("job", 1, 0.5)], ("job", 2, 7)),
        (("job", int), [], ("job", 2.0)),
        (("job", int, 3), [("job", 1, 3)], ("job", 2, 3.0)),
        (("job", 1.0, 1.0, 1.0, 1.0, 1.0), [], ("job", 1, 1.0, 1.0, 1.0, 1)),
    ],
)
def test_no_loop_ends_as_done_beside_jobs_of_the_other_number_type(
    either_api, pattern, matching, twin
):
    either_api.out_many([*matching, twin])
    with pytest.raises(shardline.JobsLeft) as raised:
        run(either_api, pattern)
    assert repr(twin).replace("'", '"') in str(raised.value)
    assert either_api.count("result", ANY).waiting == len(matching)
    with pytest.raises(shardline.JobsLeft):
        list(either_api.jobs(*pattern, idle_timeout=0.01))


def test_no_loop_ends_as_done_beside_a_delayed_job_of_the_other_number_type(space):
    space.out("job", 1)
    space.out("job", 2.0, delay=3600)
    with pytest.raises(shardline.JobsLeft):
        run(space, ("job", int))


def test_other_tuples_do_not_hold_up_the_end(space):
    space.out_many([("job", 1, 3), ("job", "2", 3), ("job", True, 3), ("job", 2.0, 4.0)])
    run(space, ("job", int, 3))
    assert list(space.scan("result", ANY)) == [("result", 1)]


def test_a_loop_that_starts_before_its_load_waits(space, behind_proxy, proxy):
    with ThreadPoolExecutor() as threads:
        loop = threads.submit(run, behind_proxy)
        proxy.await_request(wire.WAIT)
        space.out_many(("job", i) for i in range(5))
        loop.result()
    assert space.count("result", int).waiting == 5


def test_a_loop_ends_with_an_error_only_if_its_bag_never_had_a_job(either_api, monkeypatch):
    monkeypatch.setattr(campaign, "FIRST_JOB_SECONDS", 0.1)
    either_api.out_many([("job", "1"), ("other", 1), ("job", 1, 2)])
    with pytest.raises(shardline.NoJobs, match=r'\("job", \?int\) has never had a job'):
        run(either_api)
    either_api.out("job", 1)
    run(either_api)
    run(either_api)


def test_a_loop_inside_a_job_does_not_wait_for_it(space, monkeypatch):
    monkeypatch.setattr(shardline._jobs.claims, "_SUSPECT_LOSSES", 0)
    space.out_many([("batch", 1), ("job", 1)])
    for batch in space.jobs("batch", int, until_done=True):
        with batch:
            run(space)
    assert space.count("result", int).waiting == 1


def test_suspects_of_different_threads_run_one_at_a_time(space, monkeypatch):
    monkeypatch.setattr(shardline._jobs.claims, "_SUSPECT_LOSSES", 0)
    space.out_many(("job", i) for i in range(20))
    running, seen = set(), []

    def note_company(number):
        running.add(number)
        space.count("job", int)  # lets the other threads run
        seen.append(len(running))
        running.remove(number)

    threads = [
        threading.Thread(target=run, args=(space, ("job", int), note_company)) for _ in range(4)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert seen == [1] * 20


@pytest.mark.parametrize("first_is_suspect", [False, True])
def test_a_job_that_was_passed_on_holds_up_nobody_once_the_program_lets_go(
    shardline_space, monkeypatch, first_is_suspect
):
    space, passed = shardline_space, queue.SimpleQueue()

    def feed():
        for job in space.jobs("first", int, limit=2):
            passed.put([job])

    def run_second():
        run(space, ("second", int), limit=1)

    monkeypatch.setattr(shardline._jobs.claims, "_SUSPECT_LOSSES", 0 if first_is_suspect else 2)
    space.out("first", 1)
    with ThreadPoolExecutor(2) as threads:
        threads.submit(feed)
        held = passed.get(timeout=10)
        try:
            copy = pickle.dumps(held[0])
            monkeypatch.setattr(
                shardline._jobs.claims, "_SUSPECT_LOSSES", 2 if first_is_suspect else 0
            )
            space.out("second", 2)
            second = threads.submit(run_second)
            with pytest.raises(FutureTimeout):  # a pool that still has the job may be running it
                second.result(0.3)
            held.clear()
            second.result(10)
            pickle.loads(copy).finish()
        finally:
            held.clear()
            monkeypatch.setattr(shardline._jobs.claims, "_SUSPECT_LOSSES", 2)
            space.out("first", 2)
            passed.get(timeout=10).pop().finish()


@pytest.mark.parametrize("first_is_suspect", [False, True])
@pytest.mark.parametrize("ending", ["finish", "close", "block"])
def test_a_passed_job_that_the_program_keeps_holds_up_others_only_until_it_ends(
    shardline_space, shardline_cluster, monkeypatch, first_is_suspect, ending
):
    inquiries, inquire = [], neighbours.inquire_about_obstacles

    def count_inquiry(*arguments):
        inquire(*arguments)
        inquiries.append(arguments)

    def assert_held_up():
        enough = len(inquiries) + 10
        eventually(lambda: len(inquiries) > enough or second.done())
        assert not second.done()

    monkeypatch.setattr(shardline._jobs.loop, "_PASSED_POLL_SECONDS", 0)
    monkeypatch.setattr(neighbours, "inquire_about_obstacles", count_inquiry)
    monkeypatch.setattr(shardline._jobs.claims, "_SUSPECT_LOSSES", 0 if first_is_suspect else 2)
    shardline_space.out_many([("first", 1), ("second", 2)])
    with shardline_cluster.connect(shardline_space.name) as own, ThreadPoolExecutor(1) as thread:
        (kept,) = own.jobs("first", int, limit=1)
        copy = pickle.dumps(kept)
        monkeypatch.setattr(shardline._jobs.claims, "_SUSPECT_LOSSES", 2 if first_is_suspect else 0)
        second = thread.submit(run, shardline_space, ("second", int), limit=1)
        try:
            assert_held_up()
            if ending == "finish":
                pickle.loads(copy).finish()
            elif ending == "close":
                own.close()
            else:
                with kept:
                    assert shardline_space.take_back(shardline_space.held("first", int)) == 1
                    assert_held_up()
            second.result(30)
        finally:
            neighbours.leave(id(kept))


def test_a_job_that_is_pickled_after_its_loop_has_moved_on_stays_claimed(
    shardline_space, monkeypatch
):
    note_dropped, given, pickled = shardline._transport.lifecycle.Client.note_dropped, [], []

    def pickle_late(client, *arguments):
        """A pool's thread may get to the job only after the loop has begun to watch it."""
        pickled.append(pickle.dumps(given.pop()))
        note_dropped(client, *arguments)

    monkeypatch.setattr(shardline._transport.lifecycle.Client, "note_dropped", pickle_late)
    shardline_space.out("job", 1)
    for job in shardline_space.jobs("job", int, lease=1, idle_timeout=2):
        assert not pickled, "the job was failed, and has come again"
        given.append(job)
    monkeypatch.undo()
    pickle.loads(pickled[0]).finish()


def fork():
    if (child := os.fork()) == 0:
        os._exit(0)
    os.waitpid(child, 0)


def test_a_job_that_is_forked_after_its_loop_has_moved_on_stays_claimed(
    shardline_space, monkeypatch
):
    note_dropped, given, claims = shardline._transport.lifecycle.Client.note_dropped, [], []

    def fork_late(client, *arguments):
        fork()
        given.clear()
        note_dropped(client, *arguments)

    monkeypatch.setattr(shardline._transport.lifecycle.Client, "note_dropped", fork_late)
    shardline_space.out("job", 1)
    for job in shardline_space.jobs("job", int, lease=1, idle_timeout=2):
        assert not claims, "the job was failed, and has come again"
        given.append(job)
        claims.append(job._claimed.claim)
    monkeypatch.undo()
    job.finish()


@pytest.mark.parametrize("later_jobs", [[], [("job", 2)]])
def test_a_later_fork_does_not_keep_a_skipped_job_claimed(shardline_space, later_jobs):
    def fork_once_skipped():
        left_behind = neighbours.left_behind
        eventually(lambda: any(is_let_go() for _, is_let_go in left_behind.copy().values()))
        fork()
        shardline_space.out_many(later_jobs)

    shardline_space.out("job", 1)
    with ThreadPoolExecutor(1) as pool:
        forked = pool.submit(fork_once_skipped)
        for job in shardline_space.jobs("job", int, lease=2, tries=1, idle_timeout=4):
            if job.tuple[1] != 1:
                job.finish()
        forked.result()
    eventually(lambda: shardline_space.count("job", int).parked == 1)


def test_a_fork_does_not_count_another_forks_references_to_a_job(shardline_space, monkeypatch):
    def prepare_fork():  # Real forks would take turns here, by a lock of `concurrent.futures`.
        unended._before_fork()
        shardline._transport.lifecycle.forks += 1

    search, forks = gc.get_referrers, [threading.Thread(target=prepare_fork) for _ in range(2)]

    def search_while_another_thread_forks(wanted):
        if threading.current_thread() is forks[0] and type(wanted) is tuple:
            monkeypatch.undo()
            forks[1].start()
            forks[1].join(0.5)  # It should wait for its turn.
        return search(wanted)

    def fork_once_skipped():
        left_behind = neighbours.left_behind
        eventually(lambda: any(is_let_go() for _, is_let_go in left_behind.copy().values()))
        monkeypatch.setattr(gc, "get_referrers", search_while_another_thread_forks)
        forks[0].start()
        for each in forks:
            each.join()

    shardline_space.out("job", 1)
    with ThreadPoolExecutor(1) as pool:
        forked = pool.submit(fork_once_skipped)
        for _, _job in enumerate(
            shardline_space.jobs("job", int, lease=2, tries=1, idle_timeout=4)
        ):
            pass
        forked.result()
    eventually(lambda: shardline_space.count("job", int).parked == 1)


KILLED_BY_JOB_3 = {
    "threads": """
        import os, threading, time
        def work():
            for job in space.jobs("job", int, until_done=True, allow_parked=True, lease=1, tries=1):
                with job:
                    time.sleep(0.3)
                    if job.tuple[1] == 3:
                        os._exit(9)
                    time.sleep(0.1)
                    job.out("result", job.tuple[1])
        threads = [threading.Thread(target=work) for _ in range(4)]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
    """,
    "tasks of one loop": """
        import asyncio, os
        async def dock(job):
            async with job:
                await asyncio.sleep(0.3)
                if job.tuple[1] == 3:
                    os._exit(9)
                await asyncio.sleep(0.1)
                job.out("result", job.tuple[1])
        async def main():
            own = await shardline.aio.connect(space=space.name)
            jobs = own.jobs("job", int, until_done=True, allow_parked=True, lease=1, tries=1)
            await asyncio.gather(*[asyncio.create_task(dock(job)) async for job in jobs])
        asyncio.run(main())
    """,
}


@pytest.mark.parametrize("form", KILLED_BY_JOB_3)
def test_a_job_that_kills_its_worker_is_parked_alone(space, spawn, form):
    space.out_many(("job", i) for i in range(4))
    exits = []
    while 0 not in exits:
        exits.append(spawn(KILLED_BY_JOB_3[form]).wait())
        assert exits[-1] in (0, 9)
    assert [job.tuple for job in space.parked("job", int)] == [("job", 3)]
    assert sorted(space.scan("result", int)) == [("result", i) for i in range(3)]


def test_a_loop_at_its_limit_is_unfinished_while_its_own_jobs_run(space):
    """Such a job may yet write another."""
    space.out("job", 1)
    jobs = iter(space.jobs("job", int, limit=1, until_done=True))
    with next(jobs), pytest.raises(shardline.Unfinished, match="call `wait`"):
        next(jobs)
    space.wait("job", int)


def test_a_loop_that_has_passed_jobs_on_fails_at_its_limit_if_others_are_left(space):
    space.out_many([("job", 1), ("job", 2)])
    jobs = iter(space.jobs("job", int, limit=1, until_done=True))
    with next(jobs) as job:
        pickle.dumps(job._loop)
    with space.claim("job", int), pytest.raises(shardline.Unfinished):
        next(jobs)


def test_a_loop_that_runs_until_done_leaves_the_next_campaign_alone(space):
    space.out("job", 1)
    for job in space.jobs("job", int, until_done=True):
        assert job.tuple == ("job", 1)
        job.finish()
        space.empty_space(space.name)
        space.out("job", 2)
    assert space.count("job", int).waiting == 1


def test_a_pool_with_a_limit_waits_afterwards(space):
    space.out_many(("job", n) for n in range(3))
    for job in list(space.jobs("job", int, limit=3)):
        job.finish()
    space.wait("job", int)
    assert not any(space.count("job", int))
