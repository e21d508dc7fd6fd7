"""No way of leaving a job or a program strands a claim, and orderly ones cost no try."""

import asyncio
import gc
import itertools
import signal
import subprocess
import sys
from textwrap import dedent

import pytest
from tqdm import tqdm

import shardline
from shardline._jobs import callers
from shardline._jobs.process_jobs import neighbours
from shardline._transport import engine, wire
from support import eventually

JOB = ("job", int)
SKIPPING = {"until_done": True, "allow_parked": True, "lease": 1, "tries": 1}


def skip_in_a_function(space):
    for job in space.jobs(*JOB, **SKIPPING):
        assert job


def skip_at_the_top_level(space):
    exec("for job in space.jobs(*JOB, **SKIPPING): pass", globals() | {"space": space})


def skip_through_wrappers(space):
    for number, job in enumerate(tqdm(space.jobs(*JOB, **SKIPPING))):
        assert (number, job.tuple) == (0, ("job", 1))


def skip_in_a_task(space):
    async def main():
        async for job in shardline.aio.Space(space._client, space.name).jobs(*JOB, **SKIPPING):
            assert job

    asyncio.run(main())


@pytest.mark.parametrize(
    "skip", [skip_in_a_function, skip_at_the_top_level, skip_through_wrappers, skip_in_a_task]
)
def test_a_loop_that_skips_its_last_job_ends(space, skip):
    space.out("job", 1)
    skip(space)
    assert ["dropped without" in job.error for job in space.parked(*JOB)] == [True]


def keep_in_a_list(jobs):
    batch = []
    for _, job in enumerate(jobs):
        batch.append(job)
    return batch


def keep_in_a_variable(jobs):
    first = next(jobs)
    return [first, next(jobs)]


@pytest.mark.parametrize("collect", [list, keep_in_a_list, keep_in_a_variable])
def test_a_job_that_is_kept_for_later_does_not_count_as_skipped(space, collect, monkeypatch):
    def look(*arguments):
        verdicts.append(is_skipped(*arguments))
        if len(verdicts) == 1:
            second = {"op": wire.OUT, "tuples": shardline._requests.fields.encode_tuple(("job", 2))}
            link._engine._start_own(second | {"space": link._engine._space_ids[space.name]}, id)
        return verdicts[-1]

    verdicts, is_skipped, link = [], callers.is_only_in_loop_variables, space._client.link()
    monkeypatch.setattr(callers, "is_only_in_loop_variables", look)
    space.out("job", 1)
    for job in collect(space.jobs(*JOB, lease=1, limit=2)):
        job.finish()
    assert not any(verdicts)
    assert space.count(*JOB) == (0, 0, 0)


def test_ctrl_c_at_any_call_of_a_loop_hands_its_job_back(space):
    """Python runs signal handlers as a function starts and as a native one returns."""

    def interrupt(frame, event, _):
        is_ours = "shardline" in frame.f_code.co_filename.rpartition("src")[2]
        if is_ours and event in ("call", "c_return") and next(points) == chosen:
            raise KeyboardInterrupt

    def cell():
        for job in space.jobs(*JOB, limit=3, tries=1):
            with job:
                pass

    space.out_many(("job", n) for n in range(3000))
    running_before = set(neighbours._running)
    for chosen in itertools.count():
        points, kept = itertools.count(), None
        try:
            sys.setprofile(interrupt)
            cell()
        except KeyboardInterrupt as error:
            kept = error  # as a notebook keeps the last traceback
        finally:
            sys.setprofile(None)
        eventually(lambda: space.count(*JOB)[1:] == (0, 0))
        if kept is None:
            assert next(points) <= chosen, "the interrupt was swallowed"
            break
    assert chosen > 100
    gc.collect()
    assert not neighbours._running.keys() - running_before, "suspects would wait for these"


def test_ctrl_c_costs_no_try_without_a_with_block(space, spawn):
    space.out("job", 1)
    worker = spawn("""
        import signal
        signal.signal(signal.SIGINT, signal.default_int_handler)
        def cell():
            job = space.claim("job", int, lease=1)
            signal.raise_signal(signal.SIGINT)
        try:
            cell()
        except KeyboardInterrupt:
            pass
        print(space.claim("job", int).failures)
    """)
    assert worker.communicate(timeout=60)[0] == "0\n"


@pytest.mark.parametrize("holder", ["hold()", "asyncio.wait([asyncio.create_task(hold())])"])
def test_ctrl_c_under_asyncio_is_always_free(space, spawn, holder):
    space.out("job", 1)
    worker = spawn(f"""
        import asyncio, contextlib, signal
        signal.signal(signal.SIGINT, signal.default_int_handler)
        async def hold():
            own = shardline.aio.Space(space._client, space.name)
            async with await own.claim("job", int, tries=1, timeout=30):
                asyncio.get_running_loop().call_soon(signal.raise_signal, signal.SIGINT)
                await asyncio.sleep(600)
        async def main():
            await {holder}
        for _ in range(4):
            with contextlib.suppress(KeyboardInterrupt):
                asyncio.run(main())
    """)
    assert worker.wait(60) == 0
    assert space.count(*JOB) == (1, 0, 0)


def test_a_process_that_returns_hands_back_its_jobs_once_its_threads_have_ended(space, spawn):
    space.out_many(("job", n) for n in range(2))
    worker = spawn("""
        import multiprocessing, threading
        def finish_late():
            threading.main_thread().join()
            jobs[0].finish()
        def work():
            global jobs
            jobs = [space.claim("job", int, lease=600) for _ in range(2)]
            threading.Thread(target=finish_late).start()
        multiprocessing.get_context("fork").Process(target=work).start()
    """)
    assert worker.wait(60) == 0
    assert space.count(*JOB) == (1, 0, 0)


def test_a_process_that_an_executor_s_thread_has_forked_hands_back_its_job(space, spawn):
    space.out("job", 1)
    worker = spawn("""
        import concurrent.futures, multiprocessing
        def work():
            global job
            job = space.claim("job", int, lease=600)
            print(job.tuple)
        def run():
            process = multiprocessing.get_context("fork").Process(target=work)
            process.start()
            process.join()
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            pool.submit(run).result()
    """)
    assert worker.wait(60) == 0
    assert worker.stdout.read() == "('job', 1)\n"
    assert space.count(*JOB) == (1, 0, 0)


def test_a_forkserver_s_process_that_connects_on_import_hands_back_its_job(space, tmp_path):
    space.out("job", 1)
    (script := tmp_path / "script.py").write_text(
        dedent(f"""
            import multiprocessing, shardline
            space = shardline.connect({space._client.target.addresses!r}, space={space.name!r})
            def work():
                global job
                job = space.claim("job", int, lease=600)
            if __name__ == "__main__":
                multiprocessing.set_forkserver_preload([])
                multiprocessing.get_context("forkserver").Process(target=work).start()
        """)
    )
    subprocess.run([sys.executable, script], check=True, timeout=60)
    assert space.count(*JOB) == (1, 0, 0)


def test_sigterm_inside_logging_ends_a_worker_that_has_something_to_log(space, spawn):
    space.out("job", 1)
    worker = spawn("""
        import logging, signal, sys
        from shardline import _log
        from shardline._transport import holdings
        logging.basicConfig(stream=sys.stdout, format="%(message)s")
        release = holdings.Holdings.release
        holdings.Holdings.release = lambda *given: (_log.warn("trouble"), release(*given))
        job = space.claim("job", int, lease=600)
        logging.root.handlers[0].acquire()
        signal.raise_signal(signal.SIGTERM)
    """)
    assert worker.communicate(timeout=60)[0] == "trouble\n"
    assert worker.returncode == -signal.SIGTERM
    assert space.count(*JOB) == (1, 0, 0)


def test_the_waits_of_a_shutdown_in_an_outage_do_not_add_up(behind_proxy, proxy, monkeypatch):
    def cut_off(_):
        proxy.may_connect = lambda: False
        proxy.cut()
        raise KeyError

    for module in engine, shardline.aio:
        monkeypatch.setattr(module, "SETTLE_SECONDS", 3600, raising=False)
    monkeypatch.setattr("shardline._transport.link._JOIN_SECONDS", 3600, raising=False)
    behind_proxy.out_many(("job", n) for n in range(1000))
    with pytest.raises(KeyError):
        behind_proxy.work(lambda _: None, *JOB, processes=2, on_finish=cut_off)
    behind_proxy.close()
