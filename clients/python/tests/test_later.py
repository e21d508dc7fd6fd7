"""A job can ask to run again later, which costs no try and says nothing about its worker."""

import asyncio
import json
import subprocess
import sys
import time

import pytest

import shardline
from support import eventually

JOB = "job", int
# More than a job's tries, and than the failures in a row that would stop a worker.
ROUNDS, JOBS = 7, 12
CHILD = """
import json, os, sys
channel = os.fdopen(3, "r+b", buffering=0)
say = lambda **message: channel.write(json.dumps(message).encode() + b"\\n")
say(type="ready", version=1)
for count, line in enumerate(channel):
    job = json.loads(line)
    if count < 30:
        say(type="later", n=job["n"], delay_ms=100)
    else:
        say(type="done", n=job["n"], outs=[["done", job["tuple"][1], job["failures"]]])
"""


@pytest.fixture
def command(program, space, shardline_cluster):
    def command(verb, *arguments):
        where = "--addr", shardline_cluster.addresses, "--space", space.name
        line = [program, verb, *(where if verb != "status" else where[:2]), *arguments]
        return subprocess.run(line, capture_output=True, text=True, timeout=120, check=True).stdout

    return command


def is_early(folder, number):
    """Count a run of a job, and tell whether it should say "later"."""
    with open(f"{folder}/{number}", "a") as runs:
        runs.write("x")
        return runs.tell() <= ROUNDS


def assert_done_without_failures(space, jobs=JOBS):
    assert sorted(space.scan("done", int, int)) == [("done", i, 0) for i in range(jobs)]


def test_work_keeps_a_job_s_tries_and_its_save(space):
    def run(job):
        if len(state := job.saved or b"") < ROUNDS:
            job.save(state + b"x")
            raise shardline.Later(0)
        job.out("done", job.tuple[1], job.failures)

    space.out_many([("job", i) for i in range(JOBS)])
    space.work(run, *JOB, processes=2, until_done=True)
    assert_done_without_failures(space)


@pytest.mark.parametrize("is_whole", [True, False])
def test_a_batch_says_it_for_all_jobs_or_for_one(space, tmp_path, is_whole):
    def run(batch):
        early = [job for job in batch if is_early(tmp_path, job.tuple[1])]
        for job in batch:
            job.out("done", job.tuple[1], job.failures)
        if early and is_whole:
            raise shardline.Later("0.1")
        for job in early:
            job.later(0.1)

    space.out_many([("job", i) for i in range(JOBS)])
    space.work(run, *JOB, batch=JOBS, batch_wait=0.2, until_done=True)
    assert_done_without_failures(space)


def test_a_jobs_loop_goes_on(space, tmp_path):
    space.out_many([("job", i) for i in range(JOBS)])
    for job in space.jobs(*JOB, until_done=True):
        with job:
            job.out("done", job.tuple[1], job.failures)
            if is_early(tmp_path, job.tuple[1]):
                raise shardline.Later(0)
    assert_done_without_failures(space)


def test_a_script_waits_for_its_retry_after_and_its_worker_is_not_idle(space, command, tmp_path):
    script = f"""
        if mkdir {tmp_path}/$2; then
            echo '["done", -1, -1]'; printf 'Retry-After: 2\\r\\n' >&2; exit 75
        fi"""
    space.out("job", 0)
    started = time.monotonic()
    options = "--tries", "1", "--signal-grace", "0", "--exit-when-idle", "500ms"
    command("work", *options, '("job", ?int)', "--", "sh", "-c", script, "sh")
    assert time.monotonic() - started >= 2
    assert space.count(*JOB) == space.count("done", int, int) == (0, 0, 0)


def test_a_persistent_child_is_not_replaced(space, command):
    space.out_many([("job", i) for i in range(JOBS)])
    command(
        "work", "--persistent", "--until-done", '("job", ?int)', "--", sys.executable, "-c", CHILD
    )
    assert_done_without_failures(space)


def test_status_lists_a_job_while_it_keeps_saying_it(space, command):
    def listed():
        bags = json.loads(command("status", "--json"))["bags"]
        own = [bag for bag in bags if bag["space"] == space.name]
        return [(job["tuple"], job["times"]) for bag in own for job in bag.get("later", [])]

    space.out("job", 7)
    for _ in range(3):
        assert listed() == []
        with pytest.raises(shardline.Later), space.claim(*JOB):
            raise shardline.Later(0)
    assert listed() == [(["job", 7], 3)]
    assert "KEEPS SAYING LATER" in command("status")
    space.claim(*JOB).finish()
    assert listed() == []


@pytest.mark.parametrize("seconds", [-1, float("nan"), "soon", None])
def test_a_delay_that_is_no_number_is_refused(seconds):
    with pytest.raises(shardline.Invalid, match="seconds"):
        shardline.Later(seconds)


@pytest.mark.parametrize("name", [None, "sweep"])
def test_a_call_that_waits_out_its_delay_can_be_cancelled(space, own_cache, name):
    def fetch():
        raise shardline.Later(600)

    executor = space.executor(name, processes=1)
    try:
        future = executor.submit(fetch)
        eventually(lambda: space.count("shardline.call", str, int, bytes, bytes).delayed)
        assert future.cancel()
    finally:
        space.cancel("shardline.call", str, int, bytes, bytes)
        executor.shutdown()


@pytest.mark.skipif(sys.version_info < (3, 11), reason="it needs asyncio.TaskGroup")
def test_it_costs_no_try_inside_a_task_group(space, tmp_path):
    async def fetch():
        if not (tmp_path / "asked").exists():
            (tmp_path / "asked").touch()
            raise shardline.Later(0)

    async def handle(job):
        async with asyncio.TaskGroup() as group:
            group.create_task(fetch())
        job.out("failures", job.failures)

    space.out("job", 1)
    space.work(handle, *JOB, until_done=True)
    assert space.take("failures", int) == ("failures", 0)
