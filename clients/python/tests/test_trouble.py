"""The cluster's trouble costs a job no try, however its run then ends, and ends no worker."""

import os
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress

import pytest

import shardline
from shardline._transport import gate, wire
from shardline._transport.dial import Dialer
from shardline._transport.link import Link

JOB = ("job", int)


@pytest.mark.parametrize("ending", ["another error", "the time limit"])
def test_a_run_that_has_met_a_quota_costs_no_try(space, tmp_path, ending):
    def run(job):
        with (tmp_path / "runs").open("a") as runs:
            runs.write("x")
        if (tmp_path / "runs").read_text() != "x":
            return
        try:
            space.out("progress", bytes(10_000))
        except shardline.DiskFull:
            time.sleep(60 if ending == "the time limit" else 0)
            raise RuntimeError("the report has failed") from None

    space.out("job", 0)
    space.out("filler", bytes(10_000))
    space.set_space(space.name, max_bytes=10_000)
    space.work(run, *JOB, tries=1, time_limit=2, until_done=True)
    assert (tmp_path / "runs").read_text() == "xx"


@pytest.mark.parametrize("is_troubled", [True, False])
def test_a_time_out_costs_a_try_only_without_trouble(space, proxy, behind_proxy, is_troubled):
    proxy.answer = lambda request: {"code": "overloaded"} if request.get("op") == wire.OUT else None
    space.out("job", 0)
    failures = []
    for job in behind_proxy.jobs(*JOB, until_done=True, keep_going=True):
        with job:
            failures.append(job.failures)
            if len(failures) == 1:
                if is_troubled:
                    with pytest.raises(shardline.Overloaded):
                        behind_proxy.out("progress", 1)
                raise TimeoutError
    assert failures == [0, 0 if is_troubled else 1]


def test_a_put_from_a_pipe_that_is_given_up_is_an_outage(proxy, behind_proxy, tmp_path):
    proxy.answer = lambda r: {"code": "no_value"} if r.get("op") == wire.SEAL_PUT else None
    os.mkfifo(pipe := tmp_path / "pipe")
    threading.Thread(target=pipe.write_bytes, args=[b"pose"], daemon=True).start()
    with pytest.raises(shardline.Unavailable, match="given the put up"):
        behind_proxy.put(pipe)


def test_a_worker_of_futures_starts_in_an_outage(trio):
    command = [sys.executable, "-m", "shardline.worker", "--addr", trio.addresses]
    for node in trio.nodes[1:]:
        trio.kill(node)
    with subprocess.Popen(command) as worker:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                worker.wait(13)  # This outlasts the time-out of `connect`.
            for node in trio.nodes[1:]:
                trio.restart(node)
            with shardline.connect(trio.addresses, timeout=60) as space, space.executor() as pool:
                assert pool.submit(pow, 2, 10).result(60) == 1024
        finally:
            worker.terminate()


@pytest.mark.parametrize("loop", ["jobs", "work"])
def test_trouble_does_not_use_up_the_time_for_a_first_job(space, proxy, behind_proxy, loop):
    def answers():
        yield {"code": "overloaded"}
        yield {"verdict": {"ending": "no_jobs", "message": "its time has passed meanwhile"}}
        space.out("job", 0)

    verdicts = answers()
    proxy.answer = lambda request: next(verdicts, None) if "judging" in request else None
    if loop == "work":
        behind_proxy.work(lambda job: None, *JOB, until_done=True)
    else:
        for job in behind_proxy.jobs(*JOB, until_done=True):
            job.finish()
    assert space.count(*JOB) == (0, 0, 0)


@pytest.mark.parametrize("does_another_answer", [True, False])
def test_a_frozen_node_is_trouble_only_if_no_other_answers(space, proxy, does_another_answer):
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        addresses = [f"127.0.0.1:{frozen.getsockname()[1]}"] + [proxy.address] * does_another_answer
        with pytest.MonkeyPatch.context() as patch, suppress(shardline.ShardlineError):
            met = []
            patch.setattr(Link, "meet_trouble", lambda _, trouble: met.append(trouble))
            patch.setattr(Dialer, "candidates", lambda _: addresses.copy())
            timeout = 30 if does_another_answer else 2
            shardline.connect(addresses, space=space.name, timeout=timeout).close()
    assert bool(met) != does_another_answer


@pytest.mark.parametrize("is_the_workers", [True, False])
def test_an_address_that_never_answers_is_trouble_only_if_the_workers(monkeypatch, is_the_workers):
    told = []
    monkeypatch.setenv(gate.VARIABLE, "key:unused")
    monkeypatch.setattr(gate.Gate, "tell_of_trouble", lambda _, trouble: told.append(trouble))
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{deaf.getsockname()[1]}"
        monkeypatch.setenv("SHARDLINE_CLUSTER", f"7@{address if is_the_workers else 'other:1'}")
        with pytest.raises(shardline.ShardlineError):
            shardline.connect(address, timeout=1)
    assert bool(told) == is_the_workers
