"""What a program can do to the client without meaning to: exits, finalizers, copies and drops."""

import asyncio
import gc
import multiprocessing
import os
import pickle
import socket
import subprocess
import sys
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

import shardline
from shardline._transport import dial, link
from support import eventually


class Overran(BaseException):
    """Like gevent's Timeout, or a Rust extension's panic."""


@pytest.mark.parametrize(
    ("status", "tries"), [("no such atom", 1), (1, 1), (0, 0), (None, 0), (143, 0)]
)
def test_only_an_exit_with_an_error_costs_a_try(either_api, status, tries):
    either_api.out("job", 1)
    with pytest.raises(SystemExit):  # noqa: PT012
        for job in either_api.jobs("job", int, keep_going=True):
            with job:
                sys.exit(status)
    assert either_api.claim("job", int).failures == tries


@pytest.mark.parametrize("interruption", [Overran, asyncio.CancelledError])
def test_a_job_that_is_always_interrupted_is_parked_in_the_end(space, interruption):
    space.out("job", 1)
    runs = 0
    for job in space.jobs("job", int, until_done=True, allow_parked=True, tries=2, limit=20):
        runs += 1
        with suppress(interruption), job:
            raise interruption
    assert runs == 3 + 2  # three are free
    assert next(space.parked("job", int)).error.startswith(interruption.__name__)


def test_an_error_keeps_its_host_and_traceback(space):
    def prepare_ligand():
        raise ValueError("no such atom")

    space.out("job", 1)
    with suppress(ValueError), space.claim("job", int, tries=1):
        prepare_ligand()
    cause, host, *trace = next(space.parked("job", int)).error.splitlines()
    assert (cause, host) == ("ValueError: no such atom", f"on host {socket.gethostname()}")
    assert any("in prepare_ligand" in line for line in trace)


def test_a_loop_runs_other_jobs_between_the_tries_of_a_bad_one(either_api):
    either_api.out_many(("job", n) for n in range(2))
    order = []
    for job in either_api.jobs(
        "job", int, until_done=True, allow_parked=True, keep_going=True, tries=2
    ):
        with job:
            order.append(job.tuple[1])
            assert job.tuple[1] != 0
    assert order == [0, 1, 0]


def test_closing_counts_a_try_that_was_still_held_back(space, shardline_cluster):
    space.out("job", 1)
    with shardline_cluster.connect(space.name) as own:
        loop = own.jobs("job", int, keep_going=True)
        with next(loop):
            raise ValueError
    assert space.claim("job", int).failures == 1


def test_a_call_from_a_finalizer_on_the_connection_s_thread_is_refused(space):
    def finalizer():
        try:
            space.out("cleaned")
        except shardline.Invalid as error:
            refusals.append(error)

    refusals = []
    space._client.link()._post(finalizer)
    assert space.try_read("cleaned") is None
    assert len(refusals) == 1


def test_unpickled_spaces_do_not_close_each_other(space):
    space.out_many([("job", 1), ("job", 2)])
    first, second = (pickle.loads(pickle.dumps(space)) for _ in range(2))
    with second:
        job, _left = second.claim("job", int), second.claim("job", int)
        first.close()
        with pytest.raises(shardline.Closed):
            first.count("job", int)
        job.finish()
        gc.collect()  # other tests' copies
    assert space.count("job", int) == (1, 0, 0)


def test_a_dropped_job_comes_back_unless_it_was_handed_on(space, caplog):
    space.out_many(("job", n) for n in range(4))
    by_id = space.claim("job", 0, lease=1).id
    pickled = pickle.dumps(space.claim("job", 1, lease=1))
    space.claim("job", 2, lease=1, id="named")
    space.claim("job", 3, lease=1)
    again = space.claim("job", int)
    assert (again.tuple, again.failures) == (("job", 3), 1)
    assert "dropped without" in caplog.text
    space.resume(by_id).finish()
    pickle.loads(pickled).finish()
    space.claim("job", 2, lease=1, id="named").finish()


def add_a_result(job):
    job.out("result", 1)


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_result_for_a_copy_outside_its_own_block_is_refused(space, method):
    space.out("job", 1)
    job = space.claim("job", int)
    pool = ProcessPoolExecutor(1, multiprocessing.get_context(method))
    with pool, pytest.raises(shardline.Invalid, match="copy of the job"):
        pool.submit(add_a_result, job).result()
    heir = multiprocessing.get_context("fork").Process(target=add_a_result, args=[job])
    heir.start()
    heir.join()
    assert heir.exitcode == 1


def test_an_outage_is_logged_once_with_its_end(behind_proxy, proxy, monkeypatch, caplog):
    monkeypatch.setattr(link, "_LOG_OUTAGE_AFTER", 0.1)
    is_back = threading.Event()
    proxy.may_connect = is_back.is_set
    proxy.cut()
    with ThreadPoolExecutor() as threads:
        counting = threads.submit(behind_proxy.count, "job", int)
        eventually(lambda: "no node has answered" in caplog.text)
        is_back.set()
        counting.result()
    assert len(caplog.records) == 2


def test_a_given_address_is_tried_before_all_but_one_learned_address():
    dialer = dial.Dialer(dial.Target(("balancer:1",), "", ""))
    dialer.addresses += [f"hidden:{port}" for port in range(1, 9)]
    dialer._last = "balancer:1"
    assert dialer.candidates()[1] == "balancer:1"


@pytest.mark.parametrize("given", [1, 9])
def test_no_node_is_tried_first_twice_before_all_have_been(given):
    with ExitStack() as stack:
        refusing = [stack.enter_context(socket.socket()) for _ in range(9)]
        for each in refusing:
            each.bind(("127.0.0.1", 0))
        addresses = [f"127.0.0.1:{each.getsockname()[1]}" for each in refusing]
        dialer = dial.Dialer(dial.Target(tuple(addresses[:given]), "", ""))
        dialer.learn(addresses)
        dialer._last = "gone:1"
        tried = []
        for _ in range(18):
            tried.append(dialer.candidates()[0])
            with pytest.raises(ConnectionRefusedError):
                dialer.open(tried[-1], {})
    assert sorted(tried[:9]) == sorted(addresses)
    assert tried[9:] == tried[:9]


def test_a_copy_begins_with_a_given_address():
    dialer = dial.Dialer(dial.Target(("balancer:1",), "", ""))
    dialer.addresses += [f"hidden:{port}" for port in range(1, 9)]
    assert {dialer.candidates()[0] for _ in range(50)} == {"balancer:1"}


def test_a_killed_program_leaves_no_data_of_its_local_cluster(program, tmp_path):
    script = "import os, shardline\nwith shardline.local(): os.kill(os.getpid(), 9)"
    subprocess.run([sys.executable, "-c", script], env=os.environ | {"TMPDIR": str(tmp_path)})
    eventually(lambda: not list(tmp_path.glob("shardline-*")))
