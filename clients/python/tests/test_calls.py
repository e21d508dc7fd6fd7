"""A call sees the program as it is at `submit`, in a process that serves only that program."""

import collections
import copy
import dataclasses
import errno
import functools
import json
import random
import resource
import signal
import subprocess
import sys
import threading
import time
import urllib.error
from concurrent.futures import wait

import numpy
import pytest

import shardline
from shardline._futures import outcomes, unpacking

WEIGHT = 1
NO_LIMIT = object()
# What release 0.5 stored for a call that drew from a generator, and for one that raised.
OLD_RESULT = bytes.fromhex(
    "8004956e000000000000008c1d73686172646c696e652e5f667574757265732e67656e657261746f7273948c0f75"
    "6e6c6573735f72657065617465649493945d9443016d946143089080dc77007f6022944320800595150000000000"
    "00007d948c0573636f72659447c01e000000000000732e94879452942e"
)
OLD_ERROR = bytes.fromhex(
    "800495c40000000000000043b6800595ab000000000000008c2373686172646c696e652e5f776f726b2e62795f76"
    "616c75652e657863657074696f6e73948c046d616b659493948c0a73756270726f63657373948c1243616c6c6564"
    "50726f636573734572726f729493944b038c0476696e619486948694529468008c0466696c6c94939468097d9428"
    "8c0a72657475726e636f6465944b038c03636d649468068c066f7574707574944e8c06737464657272944e8c0461"
    "726773946807758652302e948c0574726163659486942e"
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


def test_a_module_that_only_the_call_imports_has_its_text_of_now(run, tmp_path):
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
    assert call(lambda own: own.random(), rng) == rng.random()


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
        with pytest.raises(shardline.Invalid, match="'lab.KEY'"):
            call(lambda: uses_lab.get())
        assert b"secret" not in repr(list(space.scan(str, bytes))).encode()
        setattr(lab, "LIMIT", 2)
        assert call(lambda: (lab.get(), lab.LIMIT)) == ("secret!", 2)
        other = f"import shardline; e = shardline.connect(space={space.name!r}).executor()"
        other += "; assert e.submit(lambda: __import__('lab').LIMIT).result() == 1"
        subprocess.run([sys.executable, "-c", other], check=True)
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
            with pytest.raises(shardline.Invalid, match="lab.set_mask.*setup="):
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
    assert (max(peaks) - peaks[0]) * (1 if sys.platform == "darwin" else 1024) < 400 << 20


def test_outcomes_that_release_0_5_stored_can_be_read(space):
    assert outcomes.read_result(OLD_RESULT, space._client) == {"score": -7.5}
    error = outcomes.read_error(OLD_ERROR, space._client)
    assert (type(error), error.returncode, error.cmd) == (subprocess.CalledProcessError, 3, "vina")


def test_every_way_sees_a_function_and_a_variable_that_were_edited_since_its_last_use(run):
    run("""
        def every_way():
            space.out("job")
            space.work(lambda job: job.out("work", called()), "job", tries=1, until_done=True)
            space.eval("eval", called)
            written = [space.take(way, str, timeout=60)[1] for way in ("work", "eval")]
            return {*written, executor.submit(called).result(), *executor.map(called, [1, 2])}
        def called(*_): return f"{edition()} {EDITED}"
        with space.executor(processes=1) as executor:
            edition, EDITED = lambda: "first", False
            assert every_way() == {"first False"}
            edition.__code__, EDITED = (lambda: "second").__code__, True
            assert every_way() == {"second True"}
    """)


def test_a_worker_with_another_python_fails_the_try(call, monkeypatch):
    monkeypatch.setattr(unpacking, "PYTHON", "cpython 3.0")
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
        copies = functools.partial(copy.deepcopy, random.Random())
        assert len(list(executor.map(copies, [{}, {}]))) == 2
        for draw in Simulation(1).run, Simulation(1).rng.normal:
            with pytest.raises(shardline.Invalid, match="random generator"):
                list(executor.map(draw, [True, True]))
        shared = Simulation(1)
        executor.submit(shared.run, True).result()
        with pytest.raises(shardline.Invalid, match="random generator"):
            executor.submit(shared.run, True).result()


@pytest.mark.parametrize("library", ["random", "numpy.random", "torch"])
def test_a_generator_in_a_shared_function_may_not_be_seeded_either(space, library):
    module = pytest.importorskip(library)
    make = {"random": "Random", "numpy.random": "RandomState", "torch": "Generator"}[library]
    seed = "manual_seed" if library == "torch" else "seed"
    reset = functools.partial(lambda rng, n: bool(getattr(rng, seed)(n)), getattr(module, make)())
    with (
        space.executor(processes=1) as executor,
        pytest.raises(shardline.Invalid, match="random generator"),
    ):
        list(executor.map(reset, [1, 2]))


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


def test_a_librarys_disabled_warnings_refuse_no_call(with_library):
    library = "import warnings\ndef disable_warnings(): warnings.simplefilter('ignore')\n"
    script = """
        import lab
        lab.disable_warnings()
        assert call(lambda: lab.warnings.filters[0][0]) == "ignore"
    """
    with_library(library, script)


@pytest.mark.parametrize(
    ("patch", "name"),
    [
        ("mock.patch.object(lab, 'mean', lambda: 7)", None),
        ("mock.patch.object(lab, 'mean', autospec=True)", "lab.mean"),
        ("mock.patch.object(lab, 'me' + 'an', return_value=7)", "lab.mean"),
        ("mock.patch.object(lab.Base, 'un' + 'it', functools.partial(lambda: 3))", "Base.unit"),
        ("mock.patch('os.path.getsize', lambda _: 7)", None),
    ],
)
def test_a_patch_reaches_or_refuses_the_calls_made_while_it_lasts(with_library, patch, name):
    library = "mean = lambda: 2\nclass Base:\n    unit = lambda _: 1\nclass Scale(Base): pass\n"
    script = f"""
        import functools, lab
        from unittest import mock
        def score(): return lab.mean() * lab.Scale().unit() + os.path.getsize(os.devnull)
        assert call(score) == call(score) == 2
        with {patch}:
            if {name is None}:
                assert call(score) == call(score) == score() != 2
            else:
                pytest.raises(shardline.Invalid, call, score).match("{name}.*setup=")
        assert call(score) == 2
    """
    with_library(library, script)


def test_a_cached_loader_s_setting_lasts_although_the_call_names_its_setter(with_library):
    library = """if True:
        import decimal, functools
        @functools.cache
        def load(): decimal.getcontext().prec = 5
    """
    script = """
        import decimal, lab
        def digits(wanted):
            if wanted: decimal.getcontext().prec = wanted
            lab.load()
            return decimal.getcontext().prec
        assert [call(digits, 0) for _ in range(3)] == [5] * 3
    """
    with_library(library, script)


def test_a_result_keeps_the_attributes_that_its_base_class_does_not_pickle(call):
    class Energies(numpy.ndarray):
        unit = "kJ"

    def compute():
        (found := numpy.ones(2).view(Energies)).unit = "kcal"
        return found

    assert call(compute).unit == "kcal"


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
