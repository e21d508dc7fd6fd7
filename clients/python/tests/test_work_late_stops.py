"""A job whose program a scheduler stops before its worker goes back, whatever the program says."""

import os
import signal
import subprocess

import pytest

import shardline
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
    assert waits.after(0.01, is_brief=True) == late_stops.SIGNAL_SKEW
    assert waits.after(0.001, is_brief=True) == 0.01
    assert waits.after(0.001, is_brief=False) == late_stops.SIGNAL_SKEW


def test_without_work_ahead_reads_see_the_finish_of_a_job_with_a_program(space):
    def step(job):
        subprocess.run(["sleep", "0.02"], check=True)
        job.update(shardline.set(("state", int), ("state", job.reads[0][1] + 1)))

    space.out_many([("state", 0), *(("step", n) for n in range(6))])
    space.work(step, "step", int, reads=[("state", int)], processes=1, ahead=0, until_done=True)
    assert space.read("state", int) == ("state", 6)


def test_jobs_beside_an_idle_helper_wait_only_briefly(space, monkeypatch):
    helpers, were_brief = [], []

    def after(self, seconds, is_brief):
        were_brief.append(is_brief)
        return 0

    def step(job):
        if not helpers:
            helpers.append(subprocess.Popen(["sleep", "600"]))
        if job.tuple[1]:
            job.out("step", job.tuple[1] - 1)

    monkeypatch.setattr(late_stops.Waits, "after", after)
    space.out("step", 3)
    space.work(step, "step", int, processes=1, until_done=True)
    assert were_brief[1:] == [True] * 3
