"""The children of `space.work` as processes: how they start, what they run, and how they end."""

import asyncio
import decimal
import os
import resource
import shutil
import signal
import socket
import socketserver
import subprocess
import sys
import threading
import time
from functools import partial

import numpy
import pytest

import shardline
from support import eventually, is_running, meet

JOB = ("job", int)


def load(space, count):
    space.out_many(("job", n) for n in range(count))


def results(space):
    return [value for _, _, value in sorted(space.scan("result", int, shardline.ANY))]


def compile_library(tmp_path, source):
    command = ["cc", "-shared", "-fPIC", "-xc", "-o", tmp_path / "native.so", "-"]
    if not shutil.which("cc") or subprocess.run(command, input=source, text=True).returncode:
        pytest.skip("it needs a C compiler")
    return tmp_path / "native.so"


def test_children_and_their_replacements_have_the_caller_s_settings(either_api):
    def compute():
        return f"{decimal.Decimal(1) / 3} {own.receptor} {numpy.geterr()}"

    def dock(job):
        if job.tuple[1] == 1 and not job.failures:
            os._exit(1)
        job.out("result", job.tuple[1], compute())

    own = threading.local()
    own.receptor = "6LU7"
    load(either_api, 2)
    with decimal.localcontext(decimal.Context(prec=50)), numpy.errstate(all="raise"):
        either_api.work(dock, *JOB, tries=2, until_done=True)
        assert results(either_api) == [compute()] * 2


@pytest.mark.parametrize("crashes", [False, True])
def test_lines_that_jobs_write_are_neither_lost_nor_doubled(space, tmp_path, crashes):
    def dock(job):
        if crashes and job.tuple[1] == 2 and not job.failures:
            os._exit(1)
        job.state.write(f"{job.tuple[1]}\n")

    load(space, 4)
    space.work(dock, *JOB, setup=partial(open, tmp_path / "log", "a"), until_done=True)
    assert sorted((tmp_path / "log").read_text().split()) == ["0", "1", "2", "3"]


def test_children_have_the_program_s_stack(space, run, tmp_path):
    if resource.getrlimit(resource.RLIMIT_STACK)[1] != resource.RLIM_INFINITY:
        pytest.skip("the stack has a hard limit")
    source = """int deep(int n) {
        volatile char grid[24 << 20];
        for (int i = sizeof grid - 1; i >= 0; i -= 1024) grid[i] = n;
        return grid[1023];
    }"""
    load(space, 2)
    code = f"""
        import ctypes
        setup = lambda: ctypes.CDLL({str(compile_library(tmp_path, source))!r}).deep
        dock = lambda job: job.out("result", job.tuple[1], job.state(job.tuple[1]))
        space.work(dock, "job", int, setup=setup, tries=1, until_done=True)
    """
    run(code, ulimit="-s unlimited")
    assert results(space) == [0, 1]


def test_coroutines_of_one_child_share_an_event_loop(either_api):
    async def predict(job):
        reader, _, other_end = job.state
        asyncio.get_running_loop().call_soon(other_end.send, b"x")
        job.out("result", job.tuple[1], await reader.read(1))

    async def connect():
        ends = socket.socketpair()
        return *await asyncio.open_connection(sock=ends[0]), ends[1]

    load(either_api, 3)
    either_api.work(predict, *JOB, setup=connect, tries=1, time_limit=30, until_done=True)
    assert results(either_api) == [b"x"] * 3


def yields(job):
    yield job.out("result", 0, 0)


async def yields_later(job):
    yield job.out("result", 0, 0)


@pytest.mark.parametrize("function", [yields, yields_later])
@pytest.mark.parametrize("counts", [[], [("started",)]])
def test_a_wrapped_generator_function_finishes_no_job(space, function, counts):
    load(space, 20)
    with pytest.raises(shardline.Invalid, match="must not yield"):
        space.work(lambda job: job.out_many(counts) or function(job), *JOB, until_done=True)
    assert space.count(*JOB) == (20, 0, 0)


@pytest.mark.parametrize(
    "query",
    [
        'library.filter(polars.col("id") == n)["weight"].item()',
        'duckdb.sql(f"select sum(weight) from library.parquet where id = {n}").fetchall()[0][0]',
    ],
    ids=["Polars", "DuckDB"],
)
def test_a_library_with_threads_works_in_the_program_and_then_in_its_children(space, run, query):
    run(f"""
        import duckdb, polars
        library = polars.DataFrame(dict(id=range(200_000), weight=range(200_000))).sort("id")
        library.write_parquet("library.parquet", row_group_size=2048, statistics=False)
        look_up = lambda n: {query}
        space.out_many(("job", look_up(n)) for n in range(6))
        dock = lambda job: job.out("result", job.tuple[1], look_up(job.tuple[1]))
        space.work(dock, "job", int, processes=2, tries=1, until_done=True)
    """)
    assert results(space) == list(range(6))


def test_a_successor_makes_its_own_connection(space):
    class Echo(socketserver.BaseRequestHandler):
        def handle(self):
            while question := self.request.recv(8):
                self.request.sendall(question)

    def dock(job):
        job.state.sendall(b"%08d" % job.tuple[1])
        job.out("result", job.tuple[1], int(job.state.recv(8)))
        if job.tuple[1] == 10 and not job.failures:
            time.sleep(600)

    load(space, 60)
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Echo) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        connect = partial(socket.create_connection, server.server_address)
        try:
            space.work(dock, *JOB, setup=connect, time_limit=1, until_done=True)
        finally:
            server.shutdown()
    assert results(space) == list(range(60))


def test_a_child_that_cannot_exit_is_replaced(space):
    def dock(job):
        if 1 <= job.tuple[1] <= 3:
            threading.Thread(target=time.sleep, args=[600], daemon=False).start()
            raise TimeoutError
        job.out("result", job.tuple[1], os.getpid())

    load(space, 6)
    space.work(dock, *JOB, tries=1, until_done=True, allow_parked=True)
    assert len(set(results(space))) == 2


def test_a_child_has_the_program_s_environment_and_not_the_worker_s(space, monkeypatch):
    monkeypatch.setenv("SHARDLINE_SPACE", "another")
    monkeypatch.delenv("SHARDLINE_ADDR", raising=False)
    names = "SHARDLINE_SPACE", "SHARDLINE_ADDR", "SHARDLINE_CLUSTER"
    load(space, 1)
    space.work(lambda job: job.out("result", 0, repr(list(map(os.getenv, names)))), *JOB, limit=1)
    assert results(space) == ["['another', None, None]"]


def test_a_script_with_a_loop_on_a_daemon_thread_exits(space, run):
    load(space, 1)
    run("""
        import threading, time
        dock = lambda job: (space.out("running"), time.sleep(600))
        threading.Thread(target=space.work, args=(dock, "job", int), daemon=True).start()
        space.take("running")
    """)
    assert space.count(*JOB) == (1, 0, 0)


WITH_PROGRAMS = """
    import multiprocessing, os, subprocess, threading, time
    def dock(job):
        script = ["sh", "-c", "echo $$; exec sleep 600"]
        subprocess.Popen(["timeout", "600", *script])
        if %(has_own_session)s:
            subprocess.Popen(script, start_new_session=True)
        else:
            print(os.getpid())
        space.take("crash")
        os._exit(1)
    def start_a_pool():
        space.take("fork")
        if os.fork() == 0:
            print("forked")
            os.read(0, 1)
            os._exit(0)
    threading.Thread(target=start_a_pool, daemon=True).start()
    space.work(dock, "job", int, tries=1, time_limit=%(limit)s)
"""


@pytest.mark.parametrize("ending", ["time limit", "crash", signal.SIGTERM, signal.SIGKILL])
def test_a_job_s_programs_end_with_it_in_any_group(space, spawn, ending):
    load(space, 1)
    limit = 3 if ending == "time limit" else 600
    worker = spawn(WITH_PROGRAMS % {"has_own_session": ending != "crash", "limit": limit})
    pids = [int(worker.stdout.readline()) for _ in range(2)]
    if ending == "crash":
        space.out("crash")
    elif ending != "time limit":
        space.out("fork")
        assert worker.stdout.readline() == "forked\n"
        worker.send_signal(ending)
    eventually(lambda: not any(map(is_running, pids)))


def test_the_soft_limit_on_open_files_does_not_bound_the_processes(space, run):
    load(space, 32)
    code = """
        def dock(job):
            space.update(shardline.add(("running", int), 1, 1, initial=("running", 0)))
            space.read("running", 32)
        space.work(dock, "job", int, processes=32, tries=1, until_done=True)
    """
    run(code, ulimit="-Sn 40")
    assert space.count(*JOB) == (0, 0, 0)


GREEN = """
from gevent import monkey
monkey.patch_all()
import gevent, os, subprocess, sys, shardline
space = shardline.connect(sys.argv[1], space=sys.argv[2])
def tick():
    while True:
        gevent.sleep(0.01)
        os.write(1, b"%d\\n" % os.getpid())
def dock(job):
    if not job.failures:
        os._exit(3)
    job.out("result", 0, subprocess.call(["sh", "-c", "sleep 0.1; exit 7"]))
def work():
    space.work(dock, "job", int, tries=2, until_done=True)
gevent.spawn(tick)
gevent.spawn(work).get() if sys.argv[3] == "greenlet" else work()
"""


@pytest.mark.parametrize("caller", ["main", "greenlet"])
def test_it_works_under_gevent(shardline_cluster, space, caller):
    load(space, 1)
    command = [sys.executable, "-c", GREEN, shardline_cluster.addresses, space.name, caller]
    assert len(set(subprocess.check_output(command, timeout=30).split())) == 1
    assert results(space) == [7]


def test_a_child_that_is_stopped_in_its_setup_prints_no_stack(space, tmp_path, capfd):
    def setup():
        meet(tmp_path, 2)
        if os.environ["SHARDLINE_SLOT"] != "0":
            signal.pause()

    space.out("job", 1)
    space.work(lambda job: None, "job", int, setup=setup, processes=2, until_done=True, record=True)
    assert "most recent call" not in capfd.readouterr().err
