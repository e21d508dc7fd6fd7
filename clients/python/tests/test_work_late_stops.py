"""A job whose program a scheduler stops before its worker goes back, whatever the program says."""

import os
import signal
import subprocess

import pytest

from shardline._work import late_stops
from support import eventually

# The wait is made endless, so that the worker's signal is in time however slow the machine is.
WORKER = """
import subprocess
from shardline._work import failures, late_stops, supervisor

late_stops.SIGNAL_SKEW = failures.SIGNAL_SKEW = 600
hear = supervisor.Supervisor._on_reports

def announce(self, child, heard):
    hear(self, child, heard)
    if self._started and not self._active:
        print("ended", flush=True)

supervisor.Supervisor._on_reports = announce

def dock(job):
    script = "trap 'exit %d' TERM; echo $$; while :; do sleep 0.05; done"
    subprocess.run(["sh", "-c", script], check=True)
    job.out("poses", 1)

space.work(dock, "job", int, processes=1)
"""


@pytest.mark.parametrize("code", [0, 1])
def test_a_job_goes_back_if_its_program_is_stopped_first(space, spawn, code):
    space.out("job", 1)
    worker = spawn(WORKER % code)
    os.kill(int(worker.stdout.readline()), signal.SIGTERM)
    assert worker.stdout.readline() == "ended\n"
    worker.terminate()
    assert worker.wait() == -signal.SIGTERM
    eventually(lambda: not space.count("job", int).claimed)
    assert space.count("poses", int).waiting == 0
    assert [job.failures for job in space.claim_many("job", int, limit=2)] == [0]


def test_only_jobs_with_programs_are_noticed(space):
    def ask(job):
        programs = late_stops.Programs()
        answers = [programs.ran_since_last_asked()]
        subprocess.run(["true"], check=True)
        job.out("ran", *answers, programs.ran_since_last_asked(), programs.ran_since_last_asked())

    space.out("job", 1)
    space.work(ask, "job", int, processes=1, until_done=True)
    assert space.take("ran", bool, bool, bool) == ("ran", False, True, False)


def test_a_child_that_idles_meanwhile_waits_no_longer_than_its_jobs_take():
    waits = late_stops.Waits()
    assert waits.after(0.01, idles_child=True) == late_stops.SIGNAL_SKEW
    assert waits.after(0.001, idles_child=True) == 0.01
    assert waits.after(0.001, idles_child=False) == late_stops.SIGNAL_SKEW
