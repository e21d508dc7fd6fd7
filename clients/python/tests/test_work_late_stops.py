"""A job whose program a scheduler stops before its worker goes back, whatever the program says."""

import os
import signal
import subprocess

import pytest

import shardline

# The grace is made endless, so that the worker's signal is in time however slow the machine is.
WORKER = """
import subprocess, time
from shardline._work import options

arguments = options.work_arguments
options.work_arguments = lambda *given: [*arguments(*given), "--signal-grace=10m"]

def dock(job):
    if job.tuple[1] == 1:
        script = "trap 'exit %d' TERM; echo $$; while :; do sleep 0.05; done"
        subprocess.run(["sh", "-c", script], check=True)
    job.out("poses", job.tuple[1])

space.work(dock, "job", int, processes=1, ahead=2048)
"""


@pytest.mark.parametrize("code", [0, 1])
def test_only_the_job_that_ran_a_program_is_held_and_goes_back(space, spawn, code):
    space.out_many(("job", n) for n in range(3))
    worker = spawn(WORKER % code)
    os.kill(int(worker.stdout.readline()), signal.SIGTERM)
    space.read("poses", 2)
    worker.terminate()
    assert worker.wait() == -signal.SIGTERM
    assert sorted(space.scan("poses", int)) == [("poses", 0), ("poses", 2)]
    assert [job.failures for job in space.claim_many("job", int, limit=2)] == [0]


NATIVE_WORKER = """
import ctypes, os, signal
from shardline._work import options

arguments = options.work_arguments
options.work_arguments = lambda *given: [*arguments(*given), "--signal-grace=10m"]

def catch():
    libc = ctypes.CDLL(None)
    libc.signal(signal.SIGTERM, libc.getpid)

def solve(job, *_):
    if %(in_job)s:
        catch()
    print(job.tuple[1])
    job.out("steps", job.tuple[1])

space.work(solve, "job", int, processes=1, ahead=2048, setup=None if %(in_job)s else catch)
"""


@pytest.mark.parametrize("in_job", [True, False])
def test_results_are_held_while_native_code_handles_sigterm(space, spawn, in_job):
    space.out_many(("job", n) for n in range(3))
    worker = spawn(NATIVE_WORKER % {"in_job": in_job})
    assert [int(worker.stdout.readline()) for _ in range(3)] == [0, 1, 2]
    worker.terminate()
    worker.wait()
    assert not list(space.scan("steps", int))


def test_without_work_ahead_reads_see_the_finish_of_a_job_with_a_program(space):
    def step(job):
        subprocess.run(["sleep", "0.02"], check=True)
        job.update(shardline.set(("state", int), ("state", job.reads[0][1] + 1)))

    space.out_many([("state", 0), *(("step", n) for n in range(3))])
    space.work(step, "step", int, reads=[("state", int)], processes=1, ahead=0, until_done=True)
    assert space.read("state", int) == ("state", 3)


def test_sigterm_stops_the_worker_although_the_programs_handler_only_gives_notice(space, spawn):
    space.out("job", 0)
    worker = spawn(
        """
        import signal, subprocess, threading
        notice = threading.Event()
        handler = lambda *_: notice.set()
        signal.signal(signal.SIGTERM, handler)

        def dock(job):
            subprocess.run(["sh", "-c", "trap 'exit 0' TERM; echo; sleep 20 & wait"], check=True)
            job.out("poses", 0)

        space.work(dock, "job", int, processes=1, stop_event=notice)
        assert signal.getsignal(signal.SIGTERM) is handler
        """
    )
    worker.stdout.readline()
    worker.terminate()
    assert worker.wait() == 0
    assert space.count("poses", int).waiting == 0
    assert space.claim("job", int).failures == 0


SAVING_WORKER = """
import subprocess, time
from shardline._work import options

arguments = options.work_arguments
options.work_arguments = lambda *given: [*arguments(*given), "--signal-grace=10m"]

def simulate(job):
    job.save(b"own", wait=True)
    subprocess.run(["true"], check=True)
    job.save(b"after a program")
    print("saved")
    time.sleep(3600)

space.work(simulate, "job", int, processes=1)
"""


def test_only_a_save_that_follows_a_program_is_held(space, spawn):
    space.out("job", 1)
    worker = spawn(SAVING_WORKER)
    assert worker.stdout.readline().strip() == "saved"
    worker.terminate()
    worker.wait()
    assert space.claim("job", int).saved == b"own"
