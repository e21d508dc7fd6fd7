"""Workers as real processes: signals, fork, multiprocessing and the interpreter lock."""

import multiprocessing
import os
import random
import signal
import subprocess
import sys
import time
from textwrap import dedent

import pytest

import shardline


def test_native_code_that_holds_the_interpreter_lock_keeps_its_job(space, spawn):
    space.out("job", 1)
    worker = spawn("""
        import ctypes
        with space.claim("job", int, lease=1) as job:
            print("claimed")
            ctypes.PyDLL(None).sleep(4)  # unlike CDLL, PyDLL keeps the lock
            job.out("result", job.failures)
    """)
    assert worker.wait() == 0
    assert list(space.scan("result", int)) == [("result", 0)]
    assert space.count("job", int) == (0, 0, 0)


def test_a_killed_workers_job_returns_even_if_its_forked_child_lives(space, spawn):
    space.out("job", 1)
    worker = spawn("""
        import os, sys
        job = space.claim("job", int, lease=1)
        if os.fork() == 0:
            print("forked")
        sys.stdin.read()
    """)
    assert worker.stdout.readline() == "forked\n"
    worker.kill()
    assert space.claim("job", int, timeout=30).failures == 1


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_signal_hands_held_jobs_back_at_once(space, spawn, number):
    space.out_many(("job", i) for i in range(3))
    worker = spawn("""
        jobs = space.claim_many("job", int, limit=3, lease=3600)
        with jobs[0]:
            jobs[0].out("result", 1)
            print("working")
            space.take("never")
    """)
    assert worker.stdout.readline() == "working\n"
    worker.send_signal(number)
    assert worker.wait() == -number
    assert [job.failures for job in space.claim_many("job", int, limit=3, timeout=5)] == [0] * 3
    assert space.try_read("result", int) is None


def test_sigterm_during_close_does_not_hang(spawn):
    worker = spawn("""
        import signal, sys
        def once_a_lock_is_held(frame, event, argument):
            if event == "c_return" and frame.f_code.co_name in ("join", "_wait_for_tstate_lock"):
                if argument.__name__ == "acquire":
                    signal.raise_signal(signal.SIGTERM)
        sys.setprofile(once_a_lock_is_held)
        space.close()
    """)
    assert worker.wait(30) == -signal.SIGTERM


def test_a_programs_own_sigterm_handler_is_kept(spawn):
    worker = spawn("""
        import signal
        signal.signal(signal.SIGTERM, print)
        shardline.connect()
        print(signal.getsignal(signal.SIGTERM) is print)
    """)
    assert worker.stdout.read() == "True\n"


def test_interrupts_at_any_moment_of_a_take_lose_no_tuple(space, spawn):
    worker = spawn("""
        import random, signal
        # Raises only inside the library, where the caller cannot yet have the tuple.
        def interrupt(number, frame):
            if frame.f_globals["__name__"] != "__main__":
                raise KeyboardInterrupt
        signal.signal(signal.SIGALRM, interrupt)
        taken, interrupted = [], 0
        print("ready")
        while not space.try_read("stop"):
            try:
                signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 2e-3))
                taken.append(space.take("job", int, timeout=1)[1])
            except (KeyboardInterrupt, shardline.Timeout):
                interrupted += 1
            signal.setitimer(signal.ITIMER_REAL, 0)
        print(interrupted, *taken)
    """)
    assert worker.stdout.readline() == "ready\n"
    for i in range(500):
        space.out("job", i)
        time.sleep(random.random() / 1000)  # to vary which side of the race wins
    space.out("stop")
    interrupted, *taken = map(int, worker.stdout.read().split())
    assert worker.wait() == 0
    assert interrupted > 0
    assert sorted(taken + [i for _, i in space.scan("job", int)]) == list(range(500))


def test_forked_children_get_their_own_identity_and_leave_the_parent_unharmed(space, spawn):
    space.out("job", 1)
    worker = spawn("""
        import os, sys
        with space.claim("job", int, lease=1) as job:
            for child in range(4):
                if os.fork() == 0:
                    space.out("child", child)  # the same slot and number in every child
                    sys.exit()  # through the parent's `with` block, and through atexit
            for child in range(4):
                assert os.wait()[1] == 0
            job.out("result", job.failures)
    """)
    assert worker.wait() == 0
    assert sorted(space.scan("child", int)) == [("child", i) for i in range(4)]
    assert list(space.scan("result", int)) == [("result", 0)]


def work(space: shardline.Space):
    for job in space.jobs("job", int, until_done=True):
        with job:
            job.out("result", job.tuple[1])


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_space_can_be_passed_to_a_process_pool(space, method):
    space.out_many(("job", i) for i in range(200))
    with multiprocessing.get_context(method).Pool(3) as pool:
        pool.map(work, [space] * 6)
    assert sorted(space.scan("result", int)) == [("result", i) for i in range(200)]


def finish(job: shardline.Job):
    with job:
        job.out("result", job.tuple[1])


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_jobs_can_be_passed_to_a_process_pool(space, method):
    space.out_many(("job", i) for i in range(20))
    with multiprocessing.get_context(method).Pool(2) as pool:
        pool.map(finish, space.claim_many("job", int, limit=5))
        list(pool.imap(finish, space.jobs("job", int, until_done=True)))
    assert sorted(space.scan("result", int)) == [("result", i) for i in range(20)]
    assert space.count("job", int) == (0, 0, 0)


def test_a_result_that_a_child_would_lose_is_refused(space):
    space.out("job", 1)
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        with (
            pytest.raises(shardline.Invalid, match="copy of the job"),
            space.claim("job", int) as job,
        ):
            pool.apply(job.out, ("result", 1))
        assert space.count("job", int) == (1, 0, 0)


def test_a_sigterm_that_does_not_interrupt_the_main_thread_still_ends_the_process(space, spawn):
    space.out("job", 1)
    worker = spawn("""
        import signal, threading
        job = space.claim("job", int, lease=3600)
        threading.Timer(0.2, signal.raise_signal, [signal.SIGTERM]).start()
        threading.Event().wait()
    """)
    assert worker.wait(10) == -signal.SIGTERM
    assert space.claim("job", int, timeout=5).failures == 0


def test_an_event_loop_keeps_its_signal_handlers(spawn):
    worker = spawn("""
        import asyncio, os, signal, sys
        async def main():
            heard = asyncio.Event()
            asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, heard.set)
            await shardline.aio.connect()
            signal.raise_signal(signal.SIGUSR1)
            await asyncio.wait_for(heard.wait(), 10)
        if os.fork() == 0:  # so that this connection is the process's first
            asyncio.run(main())
        else:
            sys.exit(os.wait()[1] != 0)
    """)
    assert worker.wait(30) == 0


def test_sigterm_ends_a_child_that_has_just_been_forked_and_spares_its_parent(spawn):
    worker = spawn("""
        import os, signal, time
        for _ in range(50):
            if (child := os.fork()) == 0:
                time.sleep(5)
                os._exit(0)
            os.kill(child, signal.SIGTERM)
            assert os.waitpid(child, 0)[1] == signal.SIGTERM
        time.sleep(0.3)
    """)
    assert worker.wait(30) == 0


def test_a_program_with_green_threads_runs_and_dies_of_sigterm(shardline_cluster, space):
    program = f"""
        from gevent import monkey
        monkey.patch_all()
        import os, signal, time, shardline
        shardline.connect(space={space.name!r}).out("green")
        os.kill(os.getpid(), signal.SIGTERM)
        time.sleep(60)
    """
    env = {**os.environ, "SHARDLINE_ADDR": shardline_cluster.addresses}
    ended = subprocess.run([sys.executable, "-c", dedent(program)], env=env, timeout=10)
    assert ended.returncode == -signal.SIGTERM
    assert space.try_read("green") == ("green",)


def test_a_later_sigterm_handler_is_not_followed_by_other_signals(spawn):
    worker = spawn("""
        import signal, time
        signal.signal(signal.SIGTERM, lambda *_: None)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGURG])
        signal.raise_signal(signal.SIGTERM)
        time.sleep(0.4)
        print(len(signal.sigpending()))
    """)
    assert worker.stdout.read() == "0\n"


@pytest.mark.parametrize(
    "method", ["take", "try_take", "take_many", "try_take_many", "claim", "claim_many"]
)
@pytest.mark.parametrize("returning", [("many", "_one", "granted"), ("_run",)])
def test_a_take_that_is_interrupted_on_its_way_out_puts_its_tuple_back_once(
    space, method, returning
):
    def interrupt(frame, event, _argument):
        if event == "return" and frame.f_code.co_name in returning:
            raise KeyboardInterrupt

    take, options = getattr(space, method), {"limit": 2} if "many" in method else {}
    space.out("job", 1)
    sys.setprofile(interrupt)  # raising also removes it
    with pytest.raises(KeyboardInterrupt):
        take("job", int, **options)
    assert list(space.scan("job", int)) == [("job", 1)]
