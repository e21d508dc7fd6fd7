"""Records of tries, and GPUs."""

import os
import signal
import socket
import subprocess
import sys
import time

import pytest

import shardline
from support import meet


def test_each_try_has_its_own_output_time_and_memory(either_api):
    def dock(job):
        deed = job.tuple[1]
        print(deed, job.failures, file=sys.stderr)
        if deed == "heavy":
            ballast, until = b"x" * (200 << 20), time.process_time() + 0.3
            while ballast and time.process_time() < until:
                pass
        if deed == "flaky" and job.failures == 0:
            raise ValueError("no conformer")
        if deed == "flaky" and job.failures == 1:
            os.kill(os.getpid(), signal.SIGKILL)

    space, began = either_api, time.time()
    space.out_many(("job", deed) for deed in ("heavy", "light", "flaky"))
    space.work(dock, "job", str, record=True, until_done=True)
    flaky = space.history("job", "flaky")
    assert [(each.number, each.ending, each.output) for each in flaky] == [
        (1, "failed", "flaky 0\n"),
        (2, "released", "flaky 1\n"),  # Its process had just failed.
        (2, "failed", "flaky 1\n"),
        (3, "finished", "flaky 2\n"),
    ]
    assert "no conformer" in flaky[0].error
    assert flaky[1].error == flaky[2].error == "the job's process was killed by SIGKILL"
    heavy, light, *_ = everything = space.history("job", str)
    assert (heavy.tuple, heavy.host) == (("job", "heavy"), socket.gethostname())
    assert began < heavy.started < light.started
    assert space.history("job", str, slowest=1) == [max(everything, key=lambda each: each.seconds)]
    if sys.platform == "linux":
        assert heavy.cpu_seconds > 0.25 > light.cpu_seconds
        assert heavy.peak_bytes > 200 << 20 > light.peak_bytes


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux measures a running process")
def test_the_memory_of_a_program_counts_for_the_job_that_ran_it(space):
    def dock(job):
        _, mebibytes, seconds = job.tuple
        if not mebibytes:
            os._exit(1)
        program = f"import time; n = {mebibytes} << 20; ballast = b'x' * n; time.sleep({seconds})"
        subprocess.run([sys.executable, "-c", program], check=True)

    jobs = [("job", 250, 0), ("job", 150, 3), ("job", 0, 0)]
    space.out_many(jobs)
    space.work(dock, "job", int, int, record=True, tries=1, until_done=True, allow_parked=True)
    brief, smaller, crashed = (space.history(*job)[0].peak_bytes >> 20 for job in jobs)
    assert brief >= 250 > smaller >= 150 > crashed


def test_the_jobs_of_a_batch_are_recorded_one_by_one(space):
    space.out_many(("job", n) for n in range(6))
    space.work(lambda jobs: None, "job", int, batch=3, record=True, until_done=True)
    assert sorted((each.tuple[1], each.batch) for each in space.history("job", int)) == [
        (n, 3) for n in range(6)
    ]


@pytest.mark.parametrize(("processes", "devices"), [(None, "31"), (3, "313")])
def test_each_slot_has_its_gpu(space, tmp_path, monkeypatch, processes, devices):
    def look(job):
        meet(tmp_path, len(devices))
        job.out("device", job.slot, job.state)

    monkeypatch.delenv("CUDA_VISIBLE_DEVICES", raising=False)
    space.out_many(("job", n) for n in range(len(devices)))
    options = {"gpus": [3, 1], "processes": processes, "until_done": True}
    space.work(look, "job", int, setup=lambda: os.environ["CUDA_VISIBLE_DEVICES"], **options)
    assert sorted(each[1:] for each in space.scan("device", int, str)) == list(enumerate(devices))


@pytest.mark.parametrize("gpus", [[], 2, "0,1", [-1]])
def test_what_is_no_list_of_gpus_is_refused(space, gpus):
    with pytest.raises(shardline.Invalid, match=r"(?i)gpu"):
        space.work(print, "job", int, gpus=gpus)
