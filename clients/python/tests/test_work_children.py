"""A function gives the same results in the children of `space.work` as in a plain loop."""

import asyncio
import ctypes
import decimal
import multiprocessing
import os
import random
import resource
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from textwrap import dedent
from unittest.mock import Mock

import numpy
import pytest
from rdkit import Chem
from rdkit.Chem import AllChem, Descriptors

import shardline
from shardline._work import child, pool, procfs, quiet, template
from support import eventually, is_running

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="only Linux forks the children")
FORK = multiprocessing.get_context("fork")
JOB = ("job", int)


def load(space, count):
    space.out_many(("job", n) for n in range(count))


def results(space, kind=shardline.ANY):
    return [value for _, _, value in sorted(space.scan("result", int, kind))]


def work_off(space, compute, jobs, **options):
    """Return compute(n) for each job. No try may fail."""
    load(space, jobs)
    space.work(
        lambda job: job.out("result", job.tuple[1], compute(job.tuple[1])),
        *JOB,
        **{"tries": 1, "time_limit": 30, "until_done": True, **options},
    )
    assert [job.error for job in space.parked(*JOB)] == []
    found = results(space)
    space.cancel("result", int, shardline.ANY)
    return found


def once_in_each_child(space, compute, children=3):
    together = FORK.Barrier(children)
    return work_off(
        space, lambda n: (together.wait(30), compute(n))[1], children, processes=children
    )


@pytest.fixture
def run(tmp_path, shardline_cluster, space):
    """Run a script that has no guard for `__main__`, and return its output."""

    def run(code, ulimit="-c 0"):
        script = tmp_path / "script.py"
        script.write_text(
            f"import shardline\nspace = shardline.connect(space={space.name!r})\n{dedent(code)}"
        )
        command = ["sh", "-c", f'ulimit {ulimit} && exec "$@"', "sh", sys.executable, script]
        settings = {"SHARDLINE_ADDR": shardline_cluster.addresses, "PYTHONUNBUFFERED": ""}
        return subprocess.check_output(command, env=os.environ | settings, text=True, timeout=60)

    return run


@pytest.fixture
def quick_checks(monkeypatch):
    monkeypatch.setattr(pool, "_STALL_SECONDS", 0.1, raising=False)
    monkeypatch.setattr("shardline._work.failures._TROUBLE_PAUSE_SECONDS", 0.01)


def compile_library(tmp_path, source, *flags):
    command = ["cc", "-shared", "-fPIC", *flags, "-xc", "-o", tmp_path / "native.so", "-"]
    if not shutil.which("cc") or subprocess.run(command, input=source, text=True).returncode:
        pytest.skip("it needs a C compiler")
    return tmp_path / "native.so"


# Files and connections.


@pytest.mark.parametrize("mode", ["rb", "r+b", "a+b"])
def test_each_child_has_its_own_place_in_a_file(space, tmp_path, mode):
    def look_up(n):
        file.seek(n)
        together.wait(30)
        return file.read(1)

    together = FORK.Barrier(3)
    (tmp_path / "library").write_bytes(b"abcdefgh")
    with open(tmp_path / "library", mode, buffering=0) as file:
        file.seek(5)
        assert once_in_each_child(space, look_up) == [b"a", b"b", b"c"]
        assert once_in_each_child(space, lambda _: file.read(1)) == [b"f"] * 3


@pytest.mark.parametrize("mode", ["w", "w+", "a"])
def test_lines_that_jobs_write_are_neither_lost_nor_doubled(space, tmp_path, mode):
    with open(tmp_path / "log", mode) as log:
        log.write("header\n")
        once_in_each_child(space, lambda n: log.write(f"{n}\n"))
    header, *lines = (tmp_path / "log").read_text().split()
    assert (header, sorted(lines)) == ("header", ["0", "1", "2"])


def test_only_a_lone_child_may_use_the_program_s_connection(space):
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as shared,
        listener.accept()[0] as service,
    ):
        service.sendall(b"abcd")
        assert once_in_each_child(space, lambda _: shared.recv(1)) == [b""] * 3
        assert work_off(space, lambda _: shared.recv(1), 2) == [b"a", b"b"]
        assert shared.recv(2) == b"cd"


def test_an_rdkit_screen_equals_a_plain_loop(space, tmp_path):
    def screen(n):
        molecule = Chem.AddHs(library[n])
        AllChem.EmbedMolecule(molecule, randomSeed=n + 1)
        energy = AllChem.MMFFGetMoleculeForceField(
            molecule, AllChem.MMFFGetMoleculeProperties(molecule)
        ).CalcEnergy()
        return f"{molecule.GetProp('_Name')} {Descriptors.MolLogP(molecule)!r} {energy!r}"

    with Chem.SDWriter(str(tmp_path / "library.sdf")) as file:
        for n in range(200):
            molecule = Chem.MolFromSmiles("C" * (1 + n % 5) + ("O", "N", "c1ccccc1")[n % 3])
            molecule.SetProp("_Name", f"mol{n}")
            file.write(molecule)
    library = Chem.SDMolSupplier(str(tmp_path / "library.sdf"))
    assert work_off(space, screen, len(library), processes=4) == list(map(screen, range(200)))


# Random numbers.


def embed():
    molecule = Chem.AddHs(Chem.MolFromSmiles("CCCO"))
    AllChem.EmbedMolecule(molecule)
    return molecule.GetConformer().GetAtomPosition(0).x


@pytest.mark.parametrize(
    "make_draw",
    [
        lambda: numpy.random.random,
        lambda: numpy.random.default_rng(1).random,
        lambda: numpy.random.RandomState(1).standard_normal,
        lambda: random.Random(1).random,
        lambda: embed,
    ],
    ids=["numpy", "Generator", "RandomState", "Random", "RDKit"],
)
def test_children_draw_different_numbers(space, make_draw):
    draw = make_draw()
    draw()
    assert len(set(once_in_each_child(space, lambda _: draw()))) == 3


def test_a_lone_child_goes_on_with_a_seeded_generator_and_no_other_repeats_it(space, run):
    load(space, 6)
    run("""
        import numpy, os
        generator = numpy.random.default_rng(7)
        def draw(job):
            if job.tuple[1] == 2 and not job.failures:
                os._exit(1)
            job.out("result", job.tuple[1], generator.random())
        space.work(draw, "job", int, limit=4)
        space.work(draw, "job", int, until_done=True)
    """)
    assert results(space)[:2] == list(numpy.random.default_rng(7).random(2))
    assert len(set(results(space))) == 6


# The caller's thread.


def test_children_and_their_replacements_have_the_caller_s_settings(either_api):
    def compute():
        with pytest.raises(FloatingPointError):
            numpy.log(-1.0)
        return f"{decimal.Decimal(1) / 3} {own.receptor} {database.execute('select 1').fetchone()}"

    def dock(job):
        if job.tuple[1] == 1 and not job.failures:
            os._exit(1)
        job.out("result", job.tuple[1], compute())

    own, database = threading.local(), sqlite3.connect(":memory:")
    own.receptor = "6LU7"
    load(either_api, 2)
    with decimal.localcontext(decimal.Context(prec=50)), numpy.errstate(all="raise"):
        either_api.work(dock, *JOB, tries=2, until_done=True)
        assert results(either_api) == [compute()] * 2
    database.close()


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
        deep = ctypes.CDLL({str(compile_library(tmp_path, source))!r}).deep
        dock = lambda job: job.out("result", job.tuple[1], deep(job.tuple[1]))
        space.work(dock, "job", int, tries=1, until_done=True)
    """
    run(code, ulimit="-s unlimited")
    assert results(space) == [0, 1]


def test_python_s_own_default_start_method_does_not_hide_the_program_s_variables(space, run):
    load(space, 1)
    run("""
        import multiprocessing
        RECEPTOR = "default"
        def dock(job):
            job.out("result", 0, RECEPTOR)
        if __name__ == "__main__":
            RECEPTOR = "6LU7"
            multiprocessing.set_start_method("forkserver")  # as a progress bar does from 3.14 on
            space.work(dock, "job", int, until_done=True)
    """)
    assert results(space) == ["6LU7"]


@pytest.mark.parametrize("can_pause", [True, False])
def test_openmp_works_in_the_program_and_then_in_its_children(space, run, tmp_path, can_pause):
    source = """int threads(void) {
        int count = 0;
        #pragma omp parallel num_threads(3) reduction(+: count)
        count++;
        return count;
    }"""
    load(space, 2)
    printed = run(f"""
        import ctypes
        from shardline._work import inheritance
        if not {can_pause}:  # as in the library that many wheels carry
            inheritance._stop_openmp_threads = lambda: list(inheritance._loaded("libgomp"))
        threads = ctypes.CDLL({str(compile_library(tmp_path, source, "-fopenmp"))!r}).threads
        threads()
        dock = lambda job: job.out("result", job.tuple[1], threads())
        space.work(dock, "job", int, tries=1, until_done=True)
        print(threads())
    """)
    assert (results(space), printed) == ([3, 3], "3\n")


def test_coroutines_of_one_child_share_an_event_loop(either_api):
    async def predict(job):
        if not kept:
            kept.extend(await asyncio.open_connection(sock=ends[0]))
        asyncio.get_running_loop().call_soon(ends[1].send, b"x")
        job.out("result", job.tuple[1], await kept[0].read(1))

    kept, ends = [], socket.socketpair()
    load(either_api, 3)
    with ends[0], ends[1]:
        either_api.work(predict, *JOB, tries=1, time_limit=30, until_done=True)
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


# The program's other threads.


def test_no_child_copies_a_lock_that_native_code_holds(space, tmp_path, monkeypatch, caplog):
    source = """
        #include <pthread.h>
        #include <time.h>
        static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
        static long now(void) {
            struct timespec time;
            clock_gettime(CLOCK_MONOTONIC, &time);
            return time.tv_sec * 1000 + time.tv_nsec / 1000000;
        }
        void encrypt(void) {
            pthread_mutex_lock(&lock);
            for (long end = now() + 20; now() < end;) {}
            pthread_mutex_unlock(&lock);
        }"""

    def upload():
        while not done.is_set():
            native.encrypt()

    for bound in "_LONGEST_WAIT_SECONDS", "_SWITCH_SECONDS":  # the machine may be busy
        monkeypatch.setattr(quiet, bound, 30)
    native, done = ctypes.CDLL(compile_library(tmp_path, source)), threading.Event()
    with ThreadPoolExecutor() as threads:
        threads.submit(upload)
        try:
            assert len(work_off(space, lambda _: native.encrypt() * 0, 4, processes=4)) == 4
        finally:
            done.set()
    assert "deadlocked" not in caplog.text


def test_threads_that_are_printing_or_reading_hold_up_no_child(space, run):
    load(space, 2)
    printed = run("""
        import os, select, sys, threading
        screen, (unread, full), (silent, keyboard) = os.dup(1), os.pipe(), os.pipe()
        os.dup2(full, 1), os.dup2(silent, 0)
        threading.Thread(target=sys.stdin.readline, daemon=True).start()
        log = open(full, "w")
        threading.Thread(target=log.write, args=["x" * (1 << 20)], daemon=True).start()
        select.select([unread], [], [])  # that thread now holds the lock of `log` for good
        def dock(job):
            os.dup2(screen, full)
            print(job.tuple[1], file=log)
        space.work(dock, "job", int, tries=1, time_limit=5, until_done=True)
        os._exit(0)
    """)
    assert printed == "0\n1\n"


@pytest.mark.usefixtures("quick_checks")
def test_a_lock_that_was_held_at_the_fork_costs_no_try(either_api, space):
    def hold():
        with lock:
            is_held.set()
            space.take("started")
            may_go_on.release()

    def dock(_):
        if lock.locked():
            space.out("started")
            may_go_on.acquire()
        with lock:
            return 1

    lock, is_held, may_go_on = threading.Lock(), threading.Event(), FORK.Semaphore(0)
    with ThreadPoolExecutor() as threads:
        threads.submit(hold)
        is_held.wait()
        assert work_off(either_api, dock, 3) == [1] * 3


@pytest.mark.usefixtures("quick_checks")
def test_a_job_that_is_always_deadlocked_is_parked_with_the_cause(space):
    load(space, 1)
    with ThreadPoolExecutor(1) as threads:
        threads.submit(int).result()
        space.work(
            lambda _: threads.submit(int).result(), *JOB, tries=1, time_limit=30, until_done=True
        )
    (parked,) = space.parked(*JOB)
    assert "deadlocked" in parked.error
    assert "in result" in parked.error


@pytest.mark.usefixtures("quick_checks")
def test_a_job_that_waits_for_its_own_thread_or_the_cluster_is_left_alone(space, caplog):
    def dock(_):
        with ThreadPoolExecutor(1) as own:
            own.submit(time.sleep, 0.6).result()
        space.out("due", delay=0.6)
        return len(space.take("due"))

    with ThreadPoolExecutor(1) as threads:
        threads.submit(int).result()
        assert work_off(space, dock, 1) == [1]
    assert "deadlocked" not in caplog.text


def test_polars_works_with_the_program_s_variables(space, run, tmp_path):
    (tmp_path / "settings.py").write_text(
        dedent("""
            import threading
            FACTOR, CALLS, LOCK = 1, 0, threading.Lock()
            class Model:
                offset = 0
            def scale(weight):
                global CALLS
                CALLS += 1
                return FACTOR * weight + Model.offset
        """)
    )
    run("""
        import decimal, polars, settings
        from shardline._work import pool
        pool._STALL_SECONDS = 0.1
        settings.FACTOR, settings.Model.offset, decimal.getcontext().prec = 10, 1, 3
        library = polars.DataFrame({"id": range(6), "weight": range(6)}).sort("id")
        look_up = lambda n: library.filter(polars.col("id") == n)["weight"].item()
        def dock(job):
            import settings as late
            score = settings.scale(look_up(job.tuple[1]))
            job.out("result", job.tuple[1], f"{score} {late.CALLS > 0} {decimal.Decimal(1) / 3}")
        space.out_many(("job", look_up(n)) for n in range(6))
        space.work(dock, "job", int, processes=2, tries=1, time_limit=30, until_done=True)
    """)
    assert results(space) == [f"{10 * n + 1} True 0.333" for n in range(6)]


# Starts and ends.


@pytest.mark.parametrize("hangs", [1, 1000])
@pytest.mark.parametrize("step", [(child, "_set_up_process"), (template, "_serve")])
def test_a_child_that_does_not_start_is_replaced_or_reported(space, monkeypatch, step, hangs):
    def hang_first(*arguments):
        if left.acquire(block=False):
            time.sleep(600)
        go_on(*arguments)

    left, go_on = FORK.Semaphore(hangs), getattr(*step)
    monkeypatch.setattr(*step, hang_first)
    monkeypatch.setattr(pool, "_FORK_SECONDS", 1.0 if hangs == 1 else 0.1)
    monkeypatch.setattr(pool, "_STARTS_IN_A_ROW", 30 if hangs == 1 else 2)
    if hangs == 1:
        assert work_off(space, int, 2) == [0, 1]
    else:
        with pytest.raises(shardline.WorkerFailing, match="did not start"):
            work_off(space, int, 2)
    assert not multiprocessing.active_children()


def test_a_child_that_cannot_exit_is_replaced(space, monkeypatch):
    def dock(job):
        if job.tuple[1] == 0:
            threading.Thread(target=time.sleep, args=[600], daemon=False).start()
            raise TimeoutError
        job.out("result", job.tuple[1], 0)

    monkeypatch.setattr(child, "_FAILURES_BEFORE_RESTART", 1)
    monkeypatch.setattr(pool, "_EXIT_SECONDS", 0.1)
    load(space, 3)
    space.work(dock, *JOB, tries=1, until_done=True)
    assert len(results(space)) == 2


def test_the_loop_outlives_its_template(space):
    def dock(job):
        if job.tuple[1] == 1 and not job.failures:
            assert os.getppid() != supervisor
            os.kill(os.getppid(), signal.SIGKILL)
            time.sleep(600)
        job.out("result", job.tuple[1], 0)

    supervisor = os.getpid()
    load(space, 3)
    space.work(dock, *JOB, until_done=True)
    assert len(results(space)) == 3


def test_a_script_with_a_loop_on_a_daemon_thread_exits(space, run):
    load(space, 1)
    run("""
        import threading, time
        dock = lambda job: (space.out("running"), time.sleep(600))
        threading.Thread(target=space.work, args=(dock, "job", int), daemon=True).start()
        space.take("running")
    """)
    assert space.count(*JOB) == (1, 0, 0)


def test_a_loop_closes_no_process_that_another_thread_may_be_polling(space, monkeypatch):
    """Python 3.10 polls every child as one starts, and fails on one that was just closed."""
    closed = []
    monkeypatch.setattr(multiprocessing.process.BaseProcess, "close", lambda _: closed.append(1))
    assert work_off(space, int, 2, processes=2) == [0, 1]
    assert not closed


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


def test_a_child_that_outlives_its_kill_does_not_hold_up_the_loop(space, monkeypatch, caplog):
    monkeypatch.setattr(pool, "_DEATH_SECONDS", 0.1)
    monkeypatch.setattr(pool.Child, "signal", lambda *_: None)
    monkeypatch.setattr(pool, "procfs", Mock(wraps=procfs, kill_with_programs=Mock()))
    load(space, 1)
    space.work(lambda _: time.sleep(600), *JOB, tries=1, time_limit=0.1, until_done=True)
    assert "left behind" in caplog.text


MANY_PROCESSES = """
    import multiprocessing
    together = multiprocessing.get_context("fork").Barrier(48)
    try:
        space.work(lambda _: together.wait(50), "job", int, processes=48, until_done=True)
    except shardline.Invalid as error:
        print(error)
"""


def test_the_limit_on_open_files_is_raised_or_named(space, run):
    load(space, 48)
    assert "ulimit -Hn" in run(MANY_PROCESSES, ulimit="-n 64")
    assert run(MANY_PROCESSES, ulimit="-Sn 64") == ""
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
def test_the_program_s_greenlets_do_not_run_in_its_copies(shardline_cluster, space, caller):
    load(space, 1)
    command = [sys.executable, "-c", GREEN, shardline_cluster.addresses, space.name, caller]
    assert len(set(subprocess.check_output(command, timeout=30).split())) == 1
    assert results(space) == [7]
