"""A call is one copy of the program at `submit`, and leaves nothing behind on either side."""

import collections
import copy
import dataclasses
import decimal
import errno
import functools
import json
import logging
import os
import pickle
import random
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
from concurrent.futures import wait

import numpy
import pytest

import shardline
from shardline._futures import packing, tuples, unpacking

WEIGHT = 1
NO_LIMIT = object()
# What release 0.4 stored for the function `int`, and for the arguments ("11", base=2) and ("11").
OLD_PARTS = (
    "91c46f8005952d000000000000005d947d94288c085f5f6e616d655f5f948c085f5f6d61696e5f5f948c0b5f5f"
    "7061636b6167655f5f944e75612e80059514000000000000008c086275696c74696e73948c03696e749493942e"
    "80054e2e80059509000000000000005d947d945d9487942e",
    "91c4718005952d000000000000005d947d94288c085f5f6e616d655f5f948c085f5f6d61696e5f5f948c0b5f5f"
    "7061636b6167655f5f944e75612e80059516000000000000008c0231319485947d948c0462617365944b027386"
    "942e80054e2e80059509000000000000005d947d945d9487942e",
    "91c41380059508000000000000008c0231319485942e",
)


class Model:
    def __init__(self):
        self.counts = collections.defaultdict(lambda: 0)

    def weight(self):
        return WEIGHT


class NoPose(Exception):
    def __init__(self, ligand):
        super().__init__(f"no pose for {ligand}")
        self.ligand = ligand


class NoReceptor(ValueError, FileNotFoundError):
    def __init__(self, name):
        FileNotFoundError.__init__(self, errno.ENOENT, "no receptor", f"{name}.pdb")


@dataclasses.dataclass
class Clash(Exception):
    __slots__ = ("atom",)
    atom: int


pytestmark = pytest.mark.usefixtures("own_cache")


@pytest.fixture
def call(space):
    """Return the result of a call. One child runs them all."""
    with space.executor(processes=1) as executor:
        yield lambda *args, **keys: executor.submit(*args, **keys).result(60)


@pytest.fixture
def with_library(run, tmp_path):
    """Run a script that has `call`, and can import an installed library `lab`."""

    def with_library(library, script):
        (tmp_path / "site-packages").mkdir()
        (tmp_path / "site-packages/lab.py").write_text(library)
        (tmp_path / "site-packages/uses_lab.py").write_text("from lab import get")
        run(f"""
        import os, sys, pytest
        sys.path.append(os.path.abspath("site-packages"))
        executor = space.executor("calls", processes=1)
        call = lambda *args: executor.submit(*args).result(60)
        {script}""")

    return with_library


def test_a_result_refers_to_the_program_s_classes_and_leaves_them_alone(call, monkeypatch):
    class Local(Model):
        made = 0

    def make(kind):
        Local.made += 1
        return kind(), Model.weight

    for kind in Model, Local:
        made, method = call(make, kind)
        assert (type(made), method, made.counts["new"]) == (kind, Model.weight, 0)
    monkeypatch.setitem(globals(), "WEIGHT", 2)
    assert (Model().weight(), Local.made) == (2, 0)


def test_a_later_program_reads_a_result_whose_class_has_no_name(space, run):
    run("""
        def main():
            class Pose: score = -7
            with space.executor("sweep", processes=1) as executor: executor.submit(Pose)
        main()
    """)
    with space.executor("sweep") as executor:
        assert [future.result().score for future in executor.futures()] == [-7]


def test_the_modules_that_a_call_imports_do_not_outlast_it(run, tmp_path):
    (tmp_path / "mylab").mkdir()
    (tmp_path / "mylab/__init__.py").write_text("CUTOFF = 0")
    run("""
        import mylab, pathlib
        def score():
            import mylab.scoring
            return mylab.scoring.found
        with space.executor(processes=1) as executor:
            for n in range(3):
                mylab.CUTOFF, text = n, f"from . import CUTOFF; found = CUTOFF, {10 ** n}"
                pathlib.Path("mylab/scoring.py").write_text(text)
                assert executor.submit(score).result() == (n, 10 ** n)
    """)


def test_a_function_that_is_submitted_again_is_as_it_is_now(run, tmp_path):
    (tmp_path / "config.py").touch()
    run("""
        import config, decimal
        def get(n=1):
            return n, getattr(config, "SCALE", 1), vars(get), decimal.getcontext().prec
        edits = [
            "pass",
            "get.__defaults__ = (2,)",
            "config.SCALE = 5",
            "decimal.getcontext().prec = 9",
            "get.__code__ = (lambda n: (-n, vars(get))).__code__",
            "get.unit = 'kJ'",
        ]
        with space.executor(processes=1) as executor:
            for edit in edits:
                exec(edit)
                assert [executor.submit(get).result() for _ in range(2)] == [get()] * 2, edit
    """)


def test_what_a_function_and_its_arguments_share_stays_shared(call):
    def fill(view):
        view[:] = 1
        return grid.sum()

    grid, rng = numpy.zeros(4).reshape(2, 2), random.Random(1)
    assert call(lambda limit: limit is NO_LIMIT, NO_LIMIT)
    assert call(fill, grid[0]) == 2
    assert call(lambda own: (own or rng).random(), rng) == rng.random()


def test_a_call_leaves_nothing_in_its_process(call, tmp_path):
    def meddle():
        os.chdir(tmp_path)
        os.environ["LIGAND"], decimal.getcontext().prec = "CCO", 3
        sys.path.append("elsewhere")
        os.environ["TZ"], tempfile.tempdir = "ODD-9:17", str(tmp_path)
        time.tzset()
        os.umask(0o057)
        signal.alarm(1000)
        numpy.seterr(all="raise")
        logging.getLogger("dock").setLevel(5)
        random.seed(1)
        numpy.random.seed(1)

    def look():
        settings = decimal.getcontext().prec, numpy.geterr(), logging.getLogger("dock").level
        derived = time.localtime(0), tempfile.gettempdir(), os.umask(0o022), signal.alarm(0)
        return os.getpid(), os.getcwd(), os.getenv("LIGAND"), sys.path, settings, derived

    before, drawn = call(look), set()
    for _ in range(2):
        call(meddle)
        call(setattr, tempfile, "tempdir", str(tmp_path))
        assert call(look) == before
        drawn.update(call(lambda: (random.random(), numpy.random.random())))
    assert len(drawn) == 4


def test_a_time_zone_does_not_outlive_its_variable(call):
    def meddle():
        os.environ["TZ"] = "ODD-9:17"
        time.tzset()
        del os.environ["TZ"]

    before = call(time.localtime, 0)
    call(meddle)
    assert call(time.localtime, 0) == before


def test_a_library_has_the_program_s_assignments_only_in_its_calls(with_library):
    with_library(
        "KEY, LIMIT, CACHE = '', 1, {}\nget = lambda: KEY + '!'",
        """
        import lab, subprocess, uses_lab
        def count():
            lab.CACHE["calls"] = lab.CACHE.get("calls", 0) + 1
            return lab.CACHE["calls"]
        assert [call(count), call(count)] == [1, 2]

        lab.KEY = "secret"
        with pytest.raises(shardline.Invalid, match="import lab in the function"):
            call(lambda: uses_lab.get())
        assert b"secret" not in repr(list(space.scan(str, bytes))).encode()
        setattr(lab, "LIMIT", 2)
        assert call(lambda: (lab.get(), lab.LIMIT)) == ("secret!", 2)
        other = f"import shardline; e = shardline.connect(space={space.name!r}).executor()"
        other += "; assert e.submit(lambda: __import__('lab').LIMIT).result() == 1"
        subprocess.run([sys.executable, "-c", other], check=True)
        """,
    )


def test_what_a_library_s_import_sets_holds_in_every_call_that_imports_it(with_library):
    with_library(
        "import decimal, os; decimal.getcontext().prec, os.environ['LAB'] = 99, 'ready'",
        """
        import decimal
        def look():
            import lab
            return decimal.getcontext().prec, os.environ["LAB"]
        assert [call(look), call(look)] == [(99, "ready")] * 2
        assert call(lambda: decimal.getcontext().prec) == 28
        """,
    )


def test_a_lost_setter_refuses_the_calls_that_use_its_library_and_no_others(with_library):
    with_library(
        "import os\nget, set_mask = lambda: os.umask(0), lambda mask: os.umask(mask)",
        """
        import lab, uses_lab
        lab.set_mask(7)
        for _ in range(2):
            assert call(lambda: (lab.set_mask(7), lab.get())[1]) == 7
            with pytest.raises(shardline.Invalid, match="call it in the function too"):
                call(lambda: uses_lab.get())
            assert call(abs, -1) == 1
        """,
    )


def test_a_mapped_array_must_be_read_only_and_unchanged(space, tmp_path):
    path = tmp_path / "grid.npy"
    numpy.save(path, [1, 2])
    with space.executor() as executor:
        with pytest.raises(shardline.Invalid, match='mode="r"'):
            executor.submit(sum, numpy.load(path, mmap_mode="r+")).cancel()
        stale = executor.submit(sum, numpy.load(path, mmap_mode="r"))
        numpy.save(path, [3, 4, 5])
        fresh = executor.submit(sum, numpy.load(path, mmap_mode="r"))
        with space.executor(processes=1):
            wait([stale, fresh])
    assert "is not the file that the program had mapped" in str(stale.exception())
    assert fresh.result() == 12


def test_an_exception_keeps_its_type_its_message_and_its_attributes(call):
    def fail(make):
        raise make()

    def facts(error):
        names = "args", "ligand", "errno", "filename", "atom", "code", "pos", "returncode"
        return type(error), str(error), [getattr(error, name, None) for name in names]

    for make in (
        lambda: NoPose("lig8"),
        lambda: NoReceptor("6LU7"),
        lambda: Clash(atom=3),
        lambda: OSError(errno.ENOENT, "gone", "file"),
        lambda: urllib.error.HTTPError("url", 404, "gone", None, None),
        lambda: json.JSONDecodeError("odd", "{", 1),
        lambda: subprocess.CalledProcessError(returncode=2, cmd="vina"),
    ):
        with pytest.raises(type(make())) as raised:
            call(fail, make)
        assert facts(raised.value) == facts(make()) == facts(call(lambda error: error, make()))
    with pytest.raises(NoPose, match="no pose for <unlocked"):
        call(fail, lambda: NoPose(threading.Lock()))


def test_copies_with_finalizers_do_not_fill_a_child(space):
    class Booster:
        weights = bytearray(16 << 20)

        def __del__(self):
            pass

    def predict(_, model=Booster()):  # noqa: B008
        return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss

    with space.executor(processes=1) as executor:
        peaks = list(executor.map(predict, range(40)))
    assert (max(peaks) - peaks[0]) * unpacking._RUSAGE_UNIT_BYTES < 400 << 20


def test_a_call_that_release_0_4_stored_still_runs(space, call):
    function, *arguments = map(bytes.fromhex, OLD_PARTS)
    for number, expected in enumerate([3, 11]):
        space.out(tuples.CALL, "old", number, function, arguments[number])
        outcome = space.take(tuples.outcomes_of("old"), number, tuples.RETURNED, bytes, timeout=60)
        assert pickle.loads(*tuples.split(outcome[3])) == expected


def test_a_worker_with_another_python_fails_the_try(call, monkeypatch):
    monkeypatch.setattr(unpacking, "PYTHON", "cpython 3.0")
    monkeypatch.setattr(packing.Packer, "_program", None)
    with pytest.raises(shardline.Crashed, match=r"comes from cpython 3\.0.*the program's Python"):
        call(abs, -1)


def test_an_error_before_the_function_starts_is_not_its_outcome(call, tmp_path):
    def load():
        if not (tmp_path / "tried").exists():
            (tmp_path / "tried").touch()
            raise MemoryError
        return -1

    class Huge:
        def __reduce__(self):
            return load, ()

    assert call(abs, Huge()) == 1


def test_an_exit_that_a_signal_caused_is_not_a_call_s_outcome(call, tmp_path):
    def train():
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        if not (tmp_path / "tried").exists():
            (tmp_path / "tried").touch()
            signal.raise_signal(signal.SIGTERM)
        return "trained"

    assert call(train) == "trained"


def test_a_result_after_a_handled_signal_is_held_until_the_worker_would_have_its_own(call):
    def train():
        before = signal.signal(signal.SIGTERM, handler := lambda *_: None)
        signal.raise_signal(signal.SIGTERM)
        assert signal.signal(signal.SIGTERM, before) is handler
        return time.time()

    assert call(train) + 0.9 < time.time()


def test_many_crashing_calls_leave_their_worker_running(space):
    class Missing:
        def __reduce__(self):
            return __import__, ("a_missing_library",)

    with space.executor(processes=1) as executor:
        futures = [executor.submit(id, Missing()) for _ in range(20)]
        assert {type(future.exception(90)) for future in futures} == {shardline.Crashed}
        assert executor.submit(abs, -1).result() == 1


def test_map_sends_an_argument_as_it_is_now_although_the_function_has_it_too(space):
    def sweep():
        for box["size"] in range(3):
            yield box

    box = {}
    with space.executor(processes=1) as executor:
        found = executor.map(lambda given: (given.get("size"), given is box), sweep())
        assert list(found) == [(size, True) for size in range(3)]


def test_a_resumed_sweep_draws_new_numbers(run):
    sweep = """
        import random
        random.seed(42)
        with space.executor("%s", processes=1) as executor:
            %s
            print(executor.submit(lambda: random.random()).result())
    """
    draws = [run(sweep % (name, "")) for name in ("sweep", "sweep", "next stage")]
    assert len(set(draws)) == 3
    assert run(sweep % ("sweep", "executor.clear()")) == draws[0]


class Simulation:
    def __init__(self, seed):
        self.seed, self.rng = seed, numpy.random.default_rng(seed)

    def run(self, draws):
        return self.rng.random() if draws else 0


def test_calls_of_one_method_do_not_share_its_generator(space):
    with space.executor(processes=1) as executor:
        futures = [executor.submit(Simulation(1).run, True) for _ in range(3)]
        assert [each.result() for each in futures] == 3 * [Simulation(1).run(True)]
        assert list(executor.map(Simulation(1).run, [False, False])) == [0, 0]
        rng = random.Random()
        seeds_first = functools.partial(lambda rng, n: rng.seed(n) or rng.random(), rng)
        assert list(executor.map(seeds_first, [1, 2])) == [seeds_first(1), seeds_first(2)]
        assert len(list(executor.map(functools.partial(copy.deepcopy, rng), [{}, {}]))) == 2
        for draw in Simulation(1).run, Simulation(1).rng.normal:
            with pytest.raises(shardline.Invalid, match="random generator"):
                list(executor.map(draw, [True, True]))
        shared = Simulation(1)
        executor.submit(shared.run, False).result()
        executor.submit(shared.run, True).result()
        with pytest.raises(shardline.Invalid, match="random generator"):
            executor.submit(shared.run, True).result()


def test_only_a_call_that_resets_its_generator_may_share_it(space):
    class Walk:
        def __init__(self):
            self.rng = random.Random()
            self.restart(1)

        def restart(self, seed):
            self.seed = seed
            if self.seed:
                self.rng.seed(seed)
            return self.advance()

        def advance(self, _=None):
            return self.rng.random()

    with space.executor(processes=1) as executor:
        assert list(executor.map(Walk().restart, [1, 2, 3])) == [*map(Walk().restart, [1, 2, 3])]
        assert len(list(executor.map(Walk().restart, [5, 0]))) == 2
        for draw in Walk().advance, Walk().restart:
            with pytest.raises(shardline.Invalid, match="random generator"):
                list(executor.map(draw, [0, 0]))


def set_pcg(rng, seed):
    rng.bit_generator.state = numpy.random.PCG64(seed).state


@pytest.mark.parametrize(
    ("make", "reset"),
    [
        (random.Random, lambda rng, seed: rng.seed(seed)),
        (numpy.random.RandomState, lambda rng, seed: rng.seed(seed=seed)),
        (numpy.random.default_rng, lambda rng, seed: rng.bit_generator.advance(seed)),
        (numpy.random.default_rng, set_pcg),
    ],
)
def test_a_reset_counts_however_late_and_only_for_its_own_generator(space, make, reset):
    def draw(rng, steps, other, seed):
        for _ in range(steps):
            pass
        if seed:
            reset(other or rng, seed)
        return rng.random(), type(rng)

    with space.executor(processes=1) as executor:
        late = functools.partial(draw, make(1), 30_000, None)
        assert list(executor.map(late, [1, 1, 2])) == [draw(make(1), 0, None, n) for n in (1, 1, 2)]
        for function, seed in (late, 0), (functools.partial(draw, make(1), 0, make(2)), 3):
            with pytest.raises(shardline.Invalid, match="random generator"):
                list(executor.map(function, [seed, seed]))


def test_seeding_a_global_generator_does_not_excuse_draws_from_another(space):
    class Simulation:
        def __init__(self):
            self.rng = numpy.random.default_rng(1)

        def run(self, seed):
            numpy.random.seed(seed)
            return self.rng.random()

    with (
        space.executor(processes=1) as executor,
        pytest.raises(shardline.Invalid, match="random generator"),
    ):
        list(executor.map(Simulation().run, [1, 2, 3]))


def test_a_generator_of_a_local_class_is_watched(space):
    class Dice(random.Random):
        def roll(self, seed):
            return (seed and self.seed(seed)) or self.random()

    with space.executor(processes=1) as executor:
        assert list(executor.map(Dice().roll, [1, 2])) == [*map(Dice().roll, [1, 2])]
        with pytest.raises(shardline.Invalid, match="random generator"):
            list(executor.map(Dice().roll, [0, 0]))


def test_a_generator_with_a_state_of_its_own_is_watched(space):
    class Counter(random.Random):
        def seed(self, last):
            self.last = last

        def roll(self, seed):
            if seed:
                self.seed(seed)
            self.last += 1
            return self.last

        def __reduce__(self):
            return Counter, (self.last,)

    with space.executor(processes=1) as executor:
        assert list(executor.map(Counter(5).roll, [1, 2])) == [2, 3]
        with pytest.raises(shardline.Invalid, match="random generator"):
            list(executor.map(Counter(5).roll, [0, 0]))


@pytest.mark.parametrize("reset", ["rng.seed", "None"])
def test_a_childs_first_call_may_reset_by_a_stored_method_or_by_init(with_library, reset):
    script = f"""
        import functools, numpy
        def draw(rng, reset, n):
            (reset or rng._bit_generator.__init__)(n)
            space.out("began", n)
            space.read("began", 1 - n, timeout=60)
            return rng.rand()
        def make(rng): return functools.partial(draw, rng, {reset})
        with space.executor(processes=2) as pair:
            assert len(set(pair.map(make(numpy.random.RandomState(1)), [0, 1]))) == 2
    """
    with_library("", script)


def test_a_class_that_stores_its_own_reset_keeps_it(call):
    class Dice(random.Random):
        def seed(self, n):
            super().seed(n + 100)

    Dice.one = Dice(0)
    Dice.reset = Dice.one.seed
    roll = functools.partial(lambda kind: kind.reset(1) or kind.one.random(), Dice)
    assert call(roll) == roll()


def test_a_generator_of_pytorch_is_watched(space):
    torch = pytest.importorskip("torch")

    def draw(rng, seed):
        return torch.rand(1, generator=rng.manual_seed(seed) if seed else rng).item()

    shared = functools.partial(draw, torch.Generator())
    with space.executor(processes=1) as executor:
        assert list(executor.map(shared, [1, 2])) == [*map(shared, [1, 2])]
        futures = [executor.submit(shared, 0) for _ in range(10)]
        assert [type(each.exception()) for each in futures].count(shardline.Invalid) == 9


def test_a_loaders_variable_lasts_although_the_call_uses_the_environment(with_library):
    library = "import functools, os\nload = functools.cache(lambda: os.environ.update(UNIT='nm'))\n"
    script = """
        import lab
        def measure(n):
            lab.load()
            return os.environ.get("UNIT"), os.environ.setdefault("N", n)
        assert [call(lambda: measure(n)) for n in "ab"] == [("nm", "a"), ("nm", "b")]
    """
    with_library(library, script)


def test_a_restored_variable_belongs_to_the_code_that_first_set_it(with_library):
    library = (
        "import functools, os\n"
        "load = functools.cache(lambda: os.environ.update(UNIT='nm'))\n"
        "def restore(): os.environ.update(os.environ.copy())\n"
    )
    script = """
        import lab
        def measure(n):
            os.environ.setdefault("UNIT", "m")
            os.environ.setdefault("N", n)
            lab.load()
            os.environ.update(os.environ.copy())
            lab.restore()
            return os.environ["UNIT"], os.environ["N"]
        assert [call(measure, n) for n in "ab"] == [("nm", "a"), ("nm", "b")]
    """
    with_library(library, script)


def test_a_patch_arrives_from_a_base_class_or_inside_a_wrapper(with_library):
    library = "class Base:\n    def unit(self): return 1\nclass Scale(Base): pass\n"
    script = """
        import functools, lab
        from unittest import mock
        def score(): return lab.Scale().unit()
        assert call(score) == call(score) == 1
        for patch in functools.partial(lambda n: n, 3), lambda _: 3:
            with mock.patch.object(lab.Base, "unit", patch):
                assert call(score) == 3
    """
    with_library(library, script)


def test_a_librarys_disabled_warnings_refuse_no_call(with_library):
    library = "import warnings\ndef disable_warnings(): warnings.simplefilter('ignore')\n"
    script = """
        import lab
        lab.disable_warnings()
        assert call(lambda: lab.warnings.filters[0][0]) == "ignore"
    """
    with_library(library, script)


def test_a_hook_that_logs_warnings_refuses_no_call(with_library):
    script = """
        import warnings
        class App:
            log = open("log", "w")
            def show(self, *args, **_): print(args, file=self.log)
        warnings.showwarning = App().show
        call(lambda: warnings.warn("odd"))
        import functools
        def fail(kind, *_): raise kind
        for hook in [functools.partial(fail, KeyError)]: vars(warnings).update(showwarning=hook)
        def warn(): warnings.warn("odder")
        with pytest.raises(KeyError): call(warn)
    """
    with_library("", script)


def test_a_patch_between_two_calls_arrives(with_library):
    library = "def mean(): return 2\nclass Scale:\n    def unit(self): return 1\n"
    script = """
        import lab
        from unittest import mock
        def score(): return lab.mean() * lab.Scale().unit()
        assert call(score) == call(score) == 2
        with mock.patch.object(lab, "mean", lambda: 7):
            assert call(score) == 7
        with mock.patch.object(lab.Scale, "unit", lambda _: 3):
            assert call(score) == 6
        def size(): return os.path.getsize(os.devnull)
        assert call(size) == call(size) == 0
        with mock.patch("os.path.getsize", lambda _: 7):
            assert call(size) == 7
        with mock.patch.object(lab, "mean", autospec=True), pytest.raises(shardline.Invalid):
            call(score)
        from fractions import Fraction
        def half(): return Fraction.from_float(0.5)
        assert call(half) == call(half) == 0.5
        with mock.patch.object(Fraction, "from_float", staticmethod(lambda _: 7)):
            assert call(half) == 7
        with mock.patch.object(lab, "mean", return_value=7), pytest.raises(shardline.Invalid):
            call(score)
    """
    with_library(library, script)


SLOW_IMPORT = """
        import sys, threading, time
        importing = threading.Event()

        class Slow:
            def find_spec(self, name, *_):
                if name.startswith("%s.") and not importing.is_set():
                    importing.set()
                    time.sleep(2)

        sys.meta_path.insert(0, Slow())
"""


def test_submit_works_while_a_result_imports_a_library(run):
    script = """
        def score():
            import numpy
            return numpy.ones(1)

        with space.executor(processes=1) as executor:
            executor.submit(score)
            importing.wait()
            print(executor.submit(lambda: 7).result())
    """
    assert run(SLOW_IMPORT % "numpy" + script) == "7\n"


def test_submit_does_not_wait_for_a_result_that_is_being_read(with_library):
    library = """if True:
        import threading
        reading, go_on = threading.Event(), threading.Event()
        def read(): reading.set(); return go_on.wait(30)
        class Slow:
            def __reduce__(self): return read, ()
    """
    script = """
        import lab
        slow = executor.submit(lab.Slow)
        lab.reading.wait()
        executor.submit(int)
        lab.go_on.set()
        assert slow.result()
    """
    with_library(library, script)


def test_an_executor_starts_while_the_program_imports_a_library(run):
    script = """
        space.executor().shutdown()  # The next one starts at once.
        threading.Thread(target=__import__, args=["multiprocessing"]).start()
        importing.wait()
        with space.executor(processes=1) as executor:
            print(executor.submit(lambda: 7).result())
    """
    assert run(SLOW_IMPORT % "multiprocessing" + script) == "7\n"
