"""What the children of `space.work` take over from the program, and what they make anew."""

import asyncio
import contextvars
import copy
import gc
import logging
import multiprocessing
import os
import random
import socket
import sqlite3
import subprocess
import sys
import threading
import time
from contextlib import closing, suppress
from types import SimpleNamespace
from unittest.mock import Mock

import numpy
import pytest

import shardline
from shardline._work import inheritance, procfs, reports
from shardline._work.nursery import Nursery
from shardline._work.supervisor import Supervisor
from support import assert_all_back
from test_work_children import FORK, JOB, load, once_in_each_child, results, run, work_off

__all__ = ["run"]
pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="only Linux forks the children")


def test_each_child_opens_its_own_thread_local_connection(space):
    class State(threading.local):
        def __init__(self, name, *, port):
            self.address, self.database = f"{name}:{port}", None

    def connect(_):
        if state.database is None:
            state.database = SimpleNamespace(ends=socket.socketpair(), owner=os.getpid())
        return f"{state.database.owner == os.getpid()} {state.address} {settings.chosen.name}"

    state, settings = State("db", port=1), threading.local()
    settings.chosen = SimpleNamespace(name="6LU7")
    expected = connect(0)
    with state.database.ends[0], state.database.ends[1]:
        assert once_in_each_child(space, connect) == [expected] * 3


@pytest.mark.parametrize("bonus", [0, 100])
@pytest.mark.parametrize("processes", [1, 3])
def test_a_function_that_the_program_has_tried_sets_itself_up_again(space, processes, bonus):
    def score(n):
        if not hasattr(local, "model"):
            local.model, local.database = 2, sqlite3.connect(":memory:")
        (number,) = local.database.execute("select ?", (n,)).fetchone()
        return local.model * number + getattr(local, "bonus", 0)

    local = threading.local()
    if bonus:
        local.bonus = bonus
    expected = list(map(score, range(6)))
    with closing(local.database):
        assert work_off(space, score, 6, processes=processes) == expected


@pytest.mark.parametrize("guard", ["model", "database"])
def test_a_function_that_catches_every_error_sets_itself_up_again(space, guard):
    def score(n):
        try:
            if not hasattr(local, guard):
                local.model = SimpleNamespace(weights=numpy.ones(2), lock=threading.Lock())
                local.database, local.calls = sqlite3.connect(":memory:"), 0
            local.calls += 1
            return local.database.execute("select ?", (n,)).fetchone()[0]
        except Exception:
            return "rejected"

    local = threading.local()
    score(0), score(0)
    with closing(local.database):
        assert once_in_each_child(space, score) == [0, 1, 2]


@pytest.mark.parametrize("guard", ["radii", "database", "a subclass"])
def test_a_job_runs_once_whatever_it_keeps_beside_its_connection(space, guard):
    def set_up(local):
        local.radii, local.owner, local.calls = {}, os.getpid(), 0
        local.database = sqlite3.connect(":memory:")

    def score(n):
        if guard != "a subclass" and not hasattr(local, guard):
            set_up(local)
        local.calls += 1
        radius = local.radii.setdefault(n, local.database.execute("select 2").fetchone()[0])
        space.out("ran", n)
        return n * radius if local.owner == os.getpid() else "the program's value"

    own_kind = type("Engine", (threading.local,), {"__init__": set_up})
    local = own_kind() if guard == "a subclass" else threading.local()
    local.unread = 1
    expected = list(map(score, range(6)))
    with closing(local.database):
        assert work_off(space, score, 6, processes=2) == expected
    assert space.count("ran", int).waiting == 12


def test_a_repeat_starts_the_time_limit_anew(space, monkeypatch):
    def score(n):
        if not hasattr(local, "model"):
            local.model, local.database = 2, sqlite3.connect(":memory:")
        return local.database.execute("select ?", (n,)).fetchone()[0]

    def hear(supervisor, child, heard):
        for report in heard:
            child.reported_at = before = child.reported_at - 1
            original(supervisor, child, [report])
            if report[0] == reports.REPEATING:
                restarts.append(child.reported_at > before)

    local, restarts, original = threading.local(), [], Supervisor._on_reports
    monkeypatch.setattr(Supervisor, "_on_reports", hear)
    score(0)
    with closing(local.database):
        assert work_off(space, score, 2) == [0, 1]
    assert restarts == [True]


def test_each_child_opens_its_own_connection_in_a_context_variable(space):
    def connect(_):
        if database.get() is None:
            database.set(SimpleNamespace(ends=socket.socketpair(), owner=os.getpid()))
        return f"{database.get().owner == os.getpid()} {receptor.get()}"

    def work():
        receptor.set("6LU7")
        expected = connect(0)
        with database.get().ends[0], database.get().ends[1]:
            assert once_in_each_child(space, connect) == [expected] * 3

    database = contextvars.ContextVar("database", default=None)
    receptor = contextvars.ContextVar("receptor")
    contextvars.copy_context().run(work)


def test_children_keep_a_large_table_in_a_context_variable(space):
    def work():
        table.set([n / 2 for n in range(120_000)])
        assert once_in_each_child(space, lambda _: str(len(table.get()))) == ["120000"] * 3

    table = contextvars.ContextVar("table", default=())
    contextvars.copy_context().run(work)


def test_a_connection_beside_a_large_table_is_opened_anew_with_a_notice(space, caplog):
    def work():
        near, far = socket.socketpair()
        with near, far:
            helper.set(SimpleNamespace(table=[[n] for n in range(120_000)], ends=[[near]]))
            assert once_in_each_child(space, lambda _: helper.get() is None) == [True] * 3

    helper = contextvars.ContextVar("large helper", default=None)
    contextvars.copy_context().run(work)
    assert "without the context variable 'large helper'" in caplog.text


def test_settings_are_kept_whatever_they_refer_to(space, tmp_path):
    def work():
        near, far = socket.socketpair()
        with near, far, open(tmp_path / "log", "w") as file:
            others = [logging.getLogger(), sys.__stderr__, file, space, (n for n in "ab")]
            local.settings, local.database = (1, others), sqlite3.connect(":memory:")
            optional.set((2, others))
            with_default.set((3, near))
            assert once_in_each_child(space, look) == ["1 2 3 False"] * 3
            local.database.close()

    def look(_):
        numbers = local.settings[0], optional.get()[0], with_default.get()[0]
        return " ".join(map(str, (*numbers, hasattr(local, "database"))))

    local, optional = threading.local(), contextvars.ContextVar("optional", default=None)
    with_default = contextvars.ContextVar("with_default", default=(0, None))
    contextvars.copy_context().run(work)


def test_only_a_lone_child_may_use_a_unix_connection_and_all_may_use_a_pair(space):
    near, far = socket.socketpair()
    with near, far, socket.socket(socket.AF_UNIX) as listener, socket.socket(socket.AF_UNIX) as own:
        listener.bind("")
        listener.listen()
        own.connect(listener.getsockname())
        with listener.accept()[0] as service:
            service.sendall(b"abcd")
            assert once_in_each_child(space, lambda _: own.recv(near.send(b"x"))) == [b""] * 3
            assert work_off(space, lambda _: own.recv(1), 2) == [b"a", b"b"]
        assert far.recv(9) == b"xxx"


def test_no_child_has_the_program_s_event_loop(space, run):
    load(space, 1)
    run("""
        import asyncio
        asyncio.set_event_loop(events := asyncio.new_event_loop())
        def dock(job):
            try:
                job.out("result", 0, asyncio.get_event_loop() is events)
            except RuntimeError:  # Python 3.14 makes none
                job.out("result", 0, False)
        space.work(dock, "job", int, until_done=True)
    """)
    assert results(space) == [False]


def test_no_child_has_joblib_s_executor(space, monkeypatch):
    module = type(asyncio)("joblib.externals.loky.reusable_executor")
    module._executor = object()
    monkeypatch.setitem(sys.modules, module.__name__, module)
    assert work_off(space, lambda _: module._executor is None, 1) == [True]


def test_no_child_is_inside_joblib_s_parallel_block(space, monkeypatch):
    module = type(asyncio)("joblib.parallel")
    module.Parallel = type("Parallel", (), {"_managed_backend": True})
    monkeypatch.setitem(sys.modules, module.__name__, module)
    parallel = module.Parallel()
    parallel._backend = SimpleNamespace(_pool="the program's")
    look = lambda _: f"{parallel._managed_backend} {parallel._backend._pool}"  # noqa: E731
    assert work_off(space, look, 1) == ["False None"]


def test_streams_derived_from_the_program_s_generators_repeat(space):
    def simulate(n):
        streams = [
            numpy.random.Generator(bits.jumped(n)),
            numpy.random.Generator(generator.bit_generator.jumped(n)),
            numpy.random.default_rng([n, generator.bit_generator.seed_seq.entropy]),
            numpy.random.default_rng(seeds),
            *map(copy.deepcopy, (generator, legacy, shuffler)),
        ]
        return repr([each.random() for each in streams])

    bits, generator = numpy.random.PCG64(1), numpy.random.default_rng(2)
    legacy, shuffler = numpy.random.RandomState(3), random.Random(4)
    seeds = numpy.random.SeedSequence(5)
    assert once_in_each_child(space, simulate) == list(map(simulate, range(3)))


@pytest.mark.parametrize("make", [numpy.random.default_rng, numpy.random.RandomState])
def test_a_generator_for_each_job_repeats_once(space, make):
    def simulate(n):
        return repr([streams[n].normal(size=3), streams[n].permutation(9), streams[n].random()])

    streams = [make(n) for n in range(3)]
    first, second = (once_in_each_child(space, simulate) for _ in range(2))
    streams[:] = map(make, range(3))
    assert first == list(map(simulate, range(3)))
    assert len({*first, *second}) == 6


def test_every_way_to_seed_from_the_job_repeats(space):
    def program():
        def simulate(n):
            bits.state = numpy.random.PCG64(1).state
            legacy.seed(1)
            shuffler.seed(1)
            advanced[n].bit_generator.advance(1000 * n)
            streams = [
                *(generator, second, legacy, shuffler, advanced[n], shufflers[n]),
                numpy.random.default_rng(seeds[n].spawn(2)[0]),
                numpy.random.default_rng(bare[n]),
                advanced[n].spawn(1)[0],
            ]
            return repr([each.random() for each in streams])

        bits, legacy = numpy.random.PCG64(1), numpy.random.RandomState(1)
        generator, second = numpy.random.Generator(bits), numpy.random.Generator(bits)
        shuffler, shufflers = random.Random(1), [random.Random(n) for n in range(3)]
        advanced = [numpy.random.default_rng(1) for _ in range(3)]
        seeds, bare = numpy.random.SeedSequence(1).spawn(3), [bits.jumped(n) for n in range(3)]
        return simulate

    for _ in range(2):  # new generators may get the addresses of the old ones
        assert once_in_each_child(space, program()) == list(map(program(), range(3)))


class Moves(random.Random):
    def angle(self):
        return 360 * super().random()


def test_a_subclass_s_generator_for_each_job_repeats(space):
    moves = [Moves(n) for n in range(3)]
    drawn = once_in_each_child(space, lambda n: moves[n].angle())
    assert drawn == [Moves(n).angle() for n in range(3)]


def test_a_job_may_seed_through_a_stored_method_with_the_program_s_seed(space):
    shuffler = random.Random(1)
    seed = shuffler.seed
    drawn = once_in_each_child(space, lambda _: seed(1) or shuffler.random())
    assert drawn == [random.Random(1).random()] * 3


def test_samplers_that_take_no_lock_part_only_a_shared_generator(space, monkeypatch):
    class Method:
        """Like SciPy's, it holds its generator, and draws through a pointer."""

        __slots__ = "generator", "pointer"

        def __init__(self, seed):
            self.generator = numpy.random.default_rng(seed)
            self.pointer = self.generator.bit_generator.ctypes

        def rvs(self):
            return self.pointer.next_double(self.pointer.state)

    module = type(asyncio)("scipy.stats._unuran.unuran_wrapper")
    module.Method = Method
    monkeypatch.setitem(sys.modules, module.__name__, module)
    own, shared, stored = [Method(n) for n in range(3)], Method(3), Method(4).rvs
    drawn = once_in_each_child(space, lambda n: f"{own[n].rvs()} {shared.rvs()} {stored()}")
    assert [each.split()[0] for each in drawn] == [str(Method(n).rvs()) for n in range(3)]
    assert len(set(" ".join(drawn).split())) == 9


def ways_to_draw():
    generator, legacy = numpy.random.default_rng(1), numpy.random.RandomState(2)
    shuffler, seeds = random.Random(3), numpy.random.SeedSequence(4)
    draws = (
        generator.random,
        legacy.normal,
        lambda: shuffler.random(),
        random.Random(5).random,
        lambda: numpy.random.default_rng(seeds.spawn(1)[0]).random(),
    )
    return lambda _=0: " ".join(str(draw()) for draw in draws for _ in range(3))


@pytest.mark.parametrize(("jobs", "processes"), [(1, 1), (4, 1), (4, 2)])
def test_rounds_repeat_no_number_though_the_program_draws_between_them(space, jobs, processes):
    draw, drawn = ways_to_draw(), []
    for _ in range(3):
        own = draw(), draw()
        drawn += work_off(
            space, lambda _: " ".join(draw() for _ in range(3)), jobs, processes=processes
        )
        drawn += own if jobs > 1 else ()  # the program may replay a single job
    numbers = " ".join(drawn).split()
    assert len(set(numbers)) == len(numbers)


def test_a_seeded_program_s_own_numbers_repeat_after_work(space):
    def program():
        work_off(space, draw := ways_to_draw(), 4, processes=2)
        return draw()

    assert program() == program()


@pytest.mark.parametrize("jobs", [1, 3])
def test_a_program_may_seed_its_generators_again_between_rounds(space, jobs):
    def seed_all(seed):
        shuffler.seed(seed)
        legacy.seed(seed)

    shuffler, legacy = random.Random(), numpy.random.RandomState()
    draw = lambda _: f"{shuffler.random()} {legacy.rand()}"  # noqa: E731
    for seed in range(2):
        seed_all(seed)
        expected = sorted(map(draw, range(jobs)))
        seed_all(seed)
        assert sorted(work_off(space, draw, jobs)) == expected


def test_no_way_to_draw_from_a_shared_generator_repeats(space):
    def native():
        interface = for_native.ctypes
        return interface.next_double(interface.state)

    legacy, shuffler, normal = numpy.random.RandomState(1), random.Random(1), random.Random(2)
    legacy.normal(), normal.gauss(0, 1)  # each has now kept a number back
    for_native, advanced, bits = (numpy.random.PCG64(n) for n in range(3))
    spawn = numpy.random.SeedSequence(1).spawn
    draws = (
        Moves(3).angle,
        legacy.normal,
        native,
        numpy.random.Generator(bits).random,
        numpy.random.Generator(bits).random,
        bits.random_raw,
        lambda: shuffler.randrange(1 << 60),
        lambda: normal.gauss(0, 1),
        lambda: advanced.advance(5).random_raw(),
        lambda: numpy.random.default_rng(spawn(1)[0]).random(),
    )
    drawn = once_in_each_child(space, lambda _: " ".join(str(draw()) for draw in draws))
    assert len(set(" ".join(drawn).split())) == 3 * len(draws)


def states_to_keep():
    """Return, for each kind of generator, how to draw, read its state, set it and derive one."""
    bits, legacy = numpy.random.PCG64(1), numpy.random.RandomState(2)
    shuffler = random.Random(3)
    set_bits = lambda state: setattr(bits, "state", state)  # noqa: E731
    jump_legacy = lambda n: legacy._bit_generator.jumped(n + 1).state  # noqa: E731
    seeded = lambda n: random.Random(n + 3).getstate()  # noqa: E731
    return [
        (bits.random_raw, lambda: bits.state, set_bits, lambda n: bits.jumped(n + 1).state),
        (legacy.rand, lambda: legacy.get_state(), lambda s: legacy.set_state(s), jump_legacy),
        (lambda: shuffler.random(), shuffler.getstate, shuffler.setstate, seeded),
    ]


def test_jobs_that_borrow_a_generator_for_their_own_stream_repeat(space):
    def simulate(n):
        drawn = []
        for draw, read, write, derive in kinds:
            before = read()
            write(derive(n))
            drawn.append(draw())
            write(before)
        return repr(drawn)

    kinds = states_to_keep()
    for _ in range(2):
        assert once_in_each_child(space, simulate) == list(map(simulate, range(3)))


def test_jobs_that_set_a_counter_or_put_a_state_back_get_a_plain_loop_s_numbers(space):
    def simulate(n):
        state = keyed.state
        state["state"]["counter"][:], state["buffer_pos"] = (0, 0, 0, n), 4
        keyed.state = state
        drawn = [keyed.random_raw()]
        for draw, read, write, _ in kinds:
            before = read()
            drawn.append(draw())
            write(before)
        return repr(drawn)

    keyed, kinds = numpy.random.Philox(key=1), states_to_keep()
    for _ in range(2):
        assert once_in_each_child(space, simulate) == list(map(simulate, range(3)))


def test_children_part_after_a_job_that_has_read_a_state_and_drawn(space):
    def simulate(_):
        together.wait(30)
        calls.append([(read(), draw())[1] for draw, read, _, _ in kinds])
        return " ".join(map(str, calls[-1])) if calls[1:] else ""

    kinds, calls = states_to_keep(), []
    together = FORK.Barrier(3)
    assert len(set(" ".join(work_off(space, simulate, 6, processes=3)).split())) == 9


@pytest.mark.parametrize("processes", [1, 2])
@pytest.mark.parametrize("is_first", [True, False])
def test_a_program_that_draws_during_work_shares_no_number(space, monkeypatch, processes, is_first):
    def draw(_=0):
        spawned = numpy.random.default_rng(seeds.spawn(1)[0])
        return " ".join(str(each.random()) for each in (generator, shuffler, spawned, numpy.random))

    def listen(nursery, on_news):
        drawn.extend([draw()] * is_first)
        original(nursery, on_news)

    generator, shuffler, seeds = numpy.random.default_rng(1), Moves(2), numpy.random.SeedSequence(3)
    drawn, original = [], Nursery.listen
    monkeypatch.setattr(Nursery, "listen", listen)
    monkeypatch.setattr("shardline._work.nursery._random_states_are_spent", False)
    on_finish = lambda _: drawn.append(draw())  # noqa: E731
    of_jobs = work_off(space, draw, 3, processes=processes, on_finish=on_finish)
    assert len(set(" ".join([*drawn, *of_jobs]).split())) == 4 * (6 + is_first)


def test_the_program_s_own_generator_is_as_without_work(space):
    generator, drawn = numpy.random.default_rng(1), []
    lock, state = generator.bit_generator.lock, vars(numpy.random.PCG64)["state"]
    work_off(space, int, 3, processes=2, on_finish=lambda _: drawn.append(generator.random()))
    assert [*drawn, generator.random()] == list(numpy.random.default_rng(1).random(4))
    assert generator.bit_generator.lock is lock
    assert vars(numpy.random.PCG64)["state"] is state


def test_draws_through_a_stored_method_differ_from_the_jobs_or_are_reported(space):
    draw, drawn = random.Random(1).random, []
    on_finish = lambda _: drawn.append(draw())  # noqa: E731
    of_jobs = work_off(space, lambda _: draw(), 2, processes=2, on_finish=on_finish)
    assert len({*drawn, *of_jobs}) == 4
    draw = random.Random(2).random
    with pytest.raises(shardline.Invalid, match="'random' is kept in a variable"):
        work_off(space, lambda _: draw(), 2, on_finish=on_finish)


def test_new_interpreters_keep_a_job_s_own_generator_and_part_a_shared_one(space, run):
    load(space, 4)
    run("""
        import numpy, polars, random
        from shardline._work import pool
        pool._STALL_SECONDS = 0.1
        poses = polars.DataFrame({"id": [0, 1] * 1000})
        poses.group_by("id").len()
        own, shared = [random.Random(n) for n in range(4)], numpy.random.default_rng(1)
        def dock(job):
            poses.group_by("id").len()
            job.out("result", job.tuple[1], f"{own[job.tuple[1]].random()} {shared.random()}")
        for _ in range(2):
            space.work(dock, "job", int, limit=2, time_limit=30)
    """)
    own, shared = zip(*map(str.split, results(space)), strict=True)
    assert own == tuple(str(random.Random(n).random()) for n in range(4))
    assert len(set(shared)) == 4


def test_draws_from_a_bare_bit_generator_are_never_stored_twice(space):
    bits = numpy.random.PCG64(1)
    load(space, 4)
    draw = lambda job: job.out("result", job.tuple[1], int(bits.random_raw()) >> 1)  # noqa: E731
    space.work(draw, *JOB, processes=2, until_done=True)
    assert len({*results(space), int(bits.random_raw()) >> 1}) == 5


def test_spawned_and_frozen_generators_differ_between_children(space):
    generator, seeds = numpy.random.default_rng(1), numpy.random.SeedSequence(2)
    draws = (
        generator.random,
        lambda: generator.spawn(1)[0].random(),
        lambda: numpy.random.default_rng(seeds.spawn(1)[0]).random(),
    )
    gc.freeze()
    try:
        drawn = once_in_each_child(space, lambda _: " ".join(str(draw()) for draw in draws))
    finally:
        gc.unfreeze()
    assert len(set(" ".join(drawn).split())) == 9


@pytest.mark.parametrize("buffering", [0, -1])
@pytest.mark.parametrize(
    "seeks", [[(-2, os.SEEK_END)], [(2, os.SEEK_CUR)], [(0, os.SEEK_END), (-3, os.SEEK_CUR)]]
)
def test_a_relative_seek_holds_for_the_first_read(space, tmp_path, seeks, buffering):
    def look_up(_):
        for each in seeks:
            file.seek(*each)
        return file.read(1)

    (tmp_path / "records").write_bytes(b"abcdefgh")
    with open(tmp_path / "records", "r+b", buffering) as file:
        assert once_in_each_child(space, look_up) == [look_up(0)] * 3


@pytest.fixture
def service():
    """A connection to a server that echoes each byte."""

    def echo():
        with suppress(ConnectionError):
            while question := far.recv(1):
                far.sendall(question)

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as shared,
        listener.accept()[0] as far,
    ):
        (server := threading.Thread(target=echo, daemon=True)).start()
        yield shared
        shared.shutdown(socket.SHUT_WR)
        server.join()


@pytest.mark.parametrize(
    "ending", ["failures", "crash", "time limit", "unread reply", "crash after a reply"]
)
def test_a_lone_child_s_successor_has_the_connection_unless_the_dead_job_used_it(
    space, service, ending
):
    def dock(job):
        if job.tuple[1] == 1 and job.failures < (3 if ending == "failures" else 1):
            if ending == "failures":
                raise ValueError
            if ending != "crash":  # the reply may have a second part to come
                service.sendall(b"!")
                service.recv(1, socket.MSG_PEEK if ending == "unread reply" else 0)
            if ending == "time limit":
                time.sleep(600)
            os._exit(1)
        with suppress(BrokenPipeError):
            service.sendall(b"a")
        job.out("result", job.tuple[1], service.recv(1))

    load(space, 2)
    limit = 2 if ending == "time limit" else 30
    space.work(dock, *JOB, tries=5, time_limit=limit, until_done=True)
    first, second = results(space)
    assert first == b"a" or ending == "time limit"  # which a slow machine's first job may meet too
    assert second == (b"a" if ending in ("failures", "crash") else b"")


def test_a_worker_that_a_crash_has_cut_off_stops_and_parks_nothing(space, service):
    def dock(job):
        service.sendall(b"a")
        service.recv(1)
        os._exit(1)

    load(space, 20)
    with pytest.raises(shardline.WorkerFailing, match="connect inside the function"):
        space.work(dock, *JOB, until_done=True)
    assert_all_back(space, 20)


def test_only_a_lone_child_may_ask_the_program_s_helpers(space):
    def attempt(action):
        try:
            return str(action())
        except OSError:
            return "refused"

    def ask(_):
        actions = (lambda: helper.stdin.write(b"a"), lambda: helper.stdout.read(1), near.recv)
        near.send("progress")
        return " ".join(map(attempt, actions))

    near, far = multiprocessing.Pipe()
    pipe = subprocess.PIPE
    with near, far, subprocess.Popen(["cat"], stdin=pipe, stdout=pipe, bufsize=0) as helper:
        for _ in range(4):
            far.send("b")
        assert once_in_each_child(space, ask) == ["refused refused refused"] * 3
        assert work_off(space, ask, 1) == ["1 b'a' b"]
        assert [far.recv() for _ in range(4)] == ["progress"] * 4


def test_each_child_has_its_own_workings_for_an_event_loop_in_a_variable(space):
    def run_loop(_):
        events.run_until_complete(asyncio.to_thread(int))
        return os.fstat(events._ssock.fileno()).st_ino

    with closing(asyncio.new_event_loop()) as events:
        assert len({run_loop(0), *once_in_each_child(space, run_loop), run_loop(0)}) == 4


@pytest.mark.parametrize("backend", ["loky", "threading"])
def test_joblib_works_inside_the_program_s_parallel_block(space, run, backend):
    pytest.importorskip("joblib")
    load(space, 1)
    run(f"""
        from joblib import Parallel, delayed
        with Parallel(n_jobs=2, backend={backend!r}) as parallel:
            score = lambda: sum(parallel(delayed(abs)(n) for n in range(4)))
            score()
            dock = lambda job: job.out("result", 0, score())
            space.work(dock, "job", int, tries=1, time_limit=40, until_done=True)
            assert score() == 6
    """)
    assert results(space) == [6]


def test_the_search_of_the_program_s_objects_keeps_none():
    """A thread may be inside `tuple(generator)`, which fails if its tuple is held."""

    def search():
        yield len(inheritance.instances(Moves))

    gc.disable()
    try:
        assert len(tuple(search())) == 1
    finally:
        gc.enable()


def test_a_template_that_is_being_made_is_not_heard():
    nursery, old, new = Nursery(Mock(), 2, Mock()), Mock(), Mock()
    old.hear = lambda: nursery._templates.append(new)
    nursery._templates.append(old)
    nursery.hear()
    new.hear.assert_not_called()


def test_a_new_interpreter_has_whole_molecules_and_warning_filters(space, run):
    load(space, 1)
    run("""
        import polars, warnings
        from rdkit import Chem
        from shardline._work import pool
        pool._STALL_SECONDS = 0.1
        molecule = Chem.MolFromSmiles("CO")
        molecule.SetProp("_Name", "methanol")
        poses = polars.DataFrame({"id": [0, 1] * 1000})
        poses.group_by("id").len()
        warnings.simplefilter("error", RuntimeWarning)
        def dock(job):
            poses.group_by("id").len()
            try:
                warnings.warn("overflow", RuntimeWarning)
            except RuntimeWarning:
                job.out("result", 0, molecule.GetProp("_Name"))
        space.work(dock, "job", int, tries=1, time_limit=30, until_done=True)
    """)
    assert results(space) == ["methanol"]


def test_a_loop_on_a_daemon_thread_prints_nothing_at_exit(space, run):
    load(space, 1)
    printed = run("""
        import multiprocessing.util, sys, threading, time
        sys.stderr = sys.stdout
        dock = lambda job: (space.out("running"), time.sleep(600))
        loop = threading.Thread(target=space.work, args=(dock, "job", int), daemon=True)
        loop.start()
        space.take("running")
        multiprocessing.util.Finalize(None, loop.join, exitpriority=0)
    """)
    assert "Traceback" not in printed


def test_a_child_is_killed_before_its_programs(monkeypatch):
    monkeypatch.setattr(procfs, "_families", lambda _: {1, 2, 3})
    monkeypatch.setattr(procfs, "os", system := Mock())
    procfs.kill_with_programs({2})
    assert system.kill.call_args_list[0].args[0] == 2


def test_no_child_holds_descriptors_for_its_siblings(space):
    assert len(set(once_in_each_child(space, lambda _: len(os.listdir("/proc/self/fd"))))) == 1
