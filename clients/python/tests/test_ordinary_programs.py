"""What works with a process pool works in a copy of the program too."""

import gzip

import pytest

EXECUTOR = """
        import pytest
        executor = space.executor("calls", processes=1)
        call = lambda *args: executor.submit(*args).result(60)
"""


@pytest.fixture
def with_executor(run, tmp_path, monkeypatch):
    monkeypatch.setenv("SHARDLINE_CACHE", str(tmp_path / "cache"))
    return lambda script: run(EXECUTOR + script)


def test_all_tasks_of_joblib_have_the_settings_of_their_caller(with_executor):
    with_executor("""
        import contextvars, decimal, joblib, numpy, sklearn, threading
        unit, own = contextvars.ContextVar("unit", default=0), threading.local()
        def look():
            known = decimal.getcontext().prec, numpy.geterr(), sklearn.get_config()
            return known, unit.get(), getattr(own, "digits", 0)
        numpy.seterr(divide="raise")
        with joblib.parallel_config("shardline"), joblib.Parallel(2, batch_size=1) as parallel:
            for digits in 6, 7:
                decimal.getcontext().prec = own.digits = digits
                unit.set(digits), sklearn.set_config(working_memory=digits)
                assert parallel(joblib.delayed(look)() for _ in range(20)) == [look()] * 20
    """)


def test_map_copies_its_function_again_only_for_an_argument_that_has_changed(with_executor):
    with_executor("""
        class Counted:
            def __reduce__(self):
                copies.append(1)
                return int, ()
        def changing():
            for item in items:
                item["sizes"][0] += 1
                yield item
        items, counted, copies = [{"sizes": [n]} for n in range(30)], Counted(), []
        look = lambda item: (item["sizes"][0] + counted, any(item is each for each in items))
        for given, most in (items, 1), ((each for each in items), 3):
            copies.clear()
            assert list(executor.map(look, given)) == [(n, True) for n in range(30)]
            assert len(copies) <= most
        assert list(executor.map(look, changing())) == [(n + 1, True) for n in range(30)]
    """)


@pytest.mark.parametrize("module", ["random", "numpy.random"])
def test_the_calls_of_a_seeded_program_draw_different_numbers_that_repeat(with_executor, module):
    def drawn(seed, then=""):
        return with_executor(f"""
        import importlib, {module} as m
        m.seed({seed})
        first = m.random()
        m.seed({seed})
        {then}
        draw = lambda _: m.random()
        print(first, call(draw, 0), call(draw, []), *executor.map(draw, [0, 0]))
        assert m.random() == first
        executor.clear()
        """).split()

    numbers = drawn(1)
    assert numbers == drawn(1, then="importlib.reload(shardline._random_origin)")
    assert len({*numbers, *drawn(2)}) == 10


def test_each_call_sees_a_plain_table_as_it_is_then(with_executor):
    with_executor("""
        table, row, kinds = {"a": 1, "b": 2}, [1], {"a", "b"}
        look = lambda given: repr((table, row, given is row, kinds))
        changes = "row[0] = True", "row.append(2)", "table['a'] = table.pop('a')", "kinds.add('c')"
        for change in "pass", *changes:
            exec(change)
            assert [call(look, row), call(look, [1])] == [look(row), look([1])], change
    """)


def test_a_call_may_draw_after_the_program_has_drawn_much(with_executor):
    with_executor("""
        import random
        random.randbytes(40 << 20)
        assert call(lambda: random.random()) != call(lambda: random.random())
    """)


def test_setters_that_a_call_does_not_miss_do_not_refuse_it(with_executor):
    with_executor("""
        import duckdb, polars
        frame = polars.DataFrame({"n": range(30)})
        assert call(str, frame) == str(frame)
        polars.Config.set_tbl_rows(20)
        assert call(abs, -1) == 1
        with pytest.raises(shardline.Invalid, match="set_tbl_rows"):
            call(str, frame)

        duckdb.sql("create table poses as select 1")
        def own():
            return duckdb.connect().sql("select 2").fetchall()
        def both():
            return own(), duckdb.sql("from poses").fetchall()
        assert call(own) == [(2,)]
        with pytest.raises(shardline.Invalid, match="duckdb.sql"):
            call(both)
    """)


@pytest.mark.parametrize("writer", ["Chem.SDWriter(file)", "Rows()"])
def test_a_global_writer_ends_before_its_compressed_file(run, tmp_path, writer):
    run(f"""
        import gzip
        from rdkit import Chem
        END = ["$$$$"]
        class Rows(list):
            write = list.append
            def __del__(self):
                file.write(END[0] * len(self))
        def setup():
            global file, writer
            file = gzip.open("poses", "wt")
            writer = {writer}
        def save(job):
            writer.write(Chem.MolFromSmiles("C"))
        space.out_many([("job",)] * 50)
        space.work(save, "job", setup=setup, processes=1, until_done=True)
    """)
    assert gzip.decompress((tmp_path / "poses").read_bytes()).count(b"$$$$") == 50


def test_a_writers_finalizer_sees_the_programs_plain_variables(run):
    script = """
        import gzip
        writers = {}
        COLUMNS = range(2)

        class Writer:
            def __init__(self): self.file = gzip.open("rows.gz", "wt")
            def __del__(self):
                self.file.write(repr(COLUMNS))
                self.file.close()

        def setup(): writers["rows"] = Writer()

        space.out("job", 1)
        space.work(lambda job: None, "job", int, setup=setup, until_done=True)
        print(gzip.open("rows.gz", "rt").read())
    """
    assert run(script) == "range(0, 2)\n"


def test_a_setter_of_the_number_of_threads_refuses_no_call(with_executor):
    with_executor("""
        import pyarrow
        pyarrow.set_cpu_count(2)
        assert call(lambda: len(pyarrow.array([1, 2]))) == 2
    """)


def test_a_writer_in_a_class_is_freed_before_its_file_is_closed(run):
    script = """
        import gzip
        from rdkit import Chem
        class Output: writer = None
        def setup(): Output.writer = Chem.SDWriter(gzip.open("out.sdf.gz", "wt"))
        def save(job): Output.writer.write(Chem.MolFromSmiles("C"))
        space.out_many(("job", n) for n in range(50))
        space.work(save, "job", int, setup=setup, processes=1, until_done=True)
        print(gzip.open("out.sdf.gz").read().count(b"$$$$"))
    """
    assert run(script) == "50\n"


@pytest.mark.parametrize(
    "place",
    [
        "get = functools.cache(make)",
        "from cached import get",
        "def get(kept=[]): return (kept or kept.append(make()) or kept)[0]",
        "Kept = abc.ABCMeta('Kept', (), {'w': []}); "
        "get = lambda: (Kept.w or Kept.w.append(make()) or Kept.w)[0]",
        "get = functools.cache(lambda: copyreg.pickle(range, make) or make())",
    ],
)
def test_a_writer_is_freed_before_its_file_is_closed_wherever_it_is_kept(run, place):
    script = f"""
        import abc, copyreg, functools, gzip, os, pathlib, sys
        from rdkit import Chem
        os.mkdir("site-packages"); sys.path.append(os.path.abspath("site-packages"))
        pathlib.Path("site-packages/cached.py").write_text(
            "import functools, gzip; from rdkit import Chem; "
            "get = functools.cache(lambda: Chem.SDWriter(gzip.open('out.gz', 'wt'))); "
            "get.__qualname__ = 'get'"
        )
        def make(): return Chem.SDWriter(gzip.open("out.gz", "wt"))
        {place}
        def save(job): get().write(Chem.MolFromSmiles("C"))
        space.out_many(("job", n) for n in range(50))
        space.work(save, "job", int, processes=1, until_done=True)
        print(gzip.open("out.gz").read().count(b"$$$$"))
    """
    assert run(script) == "50\n"


def test_map_sends_the_variables_that_its_items_read_as_they_were_yielded(with_executor):
    with_executor("""
        CONFIG = {}
        class Model:
            def __call__(self): return CONFIG["rate"], level
        def run(model: Model): return model()
        def sweep(make):
            global level
            for CONFIG["rate"], level in steps:
                yield make()
        steps, level = [(1, 1), (2, 1), (2, 2), (2, 2)], 0
        assert list(executor.map(run, sweep(Model))) == steps
        assert list(executor.map(run, sweep(lambda: lambda: (CONFIG["rate"], level)))) == steps
    """)


def test_a_call_that_cannot_be_rebuilt_runs_no_finalizer(with_executor):
    with_executor("""
        import gc, os
        class Scratch:
            def __del__(self, remove=os.remove): remove("scratch")
        class Broken:
            def __reduce__(self): return int, ("no number",)
        open("scratch", "w").close()
        held = Scratch(), Broken()
        assert executor.submit(lambda: held).exception()
        executor.submit(gc.collect).result()
        assert os.path.exists("scratch")
    """)


def test_map_sends_an_enums_member_as_it_was_yielded(with_executor):
    with_executor("""
        import enum
        class Solvent(enum.Enum): WATER = 1
        class Level(enum.IntEnum): LOW = 1
        class Grid(enum.Enum): FINE = [0]
        def read(item):
            assert Solvent and Level and Grid
            member = next(iter(item)) if isinstance(item, type) else item
            return member.ph, member.seen[0]
        def sweep(member, item):
            for member.ph, member.seen[0] in steps:
                yield item
        steps = [(1, 1), (2, 1), (2, 2), (3, 3)]
        for member in Solvent.WATER, Level.LOW, Grid.FINE:
            member.seen = [0]
            for item in member, type(member):
                assert (found := list(executor.map(read, sweep(member, item)))) == steps, found
    """)


def test_map_sends_a_module_that_its_generator_has_imported(with_executor, tmp_path):
    (tmp_path / "plugin.py").write_text("SCALE = 1\ndef scale(): return SCALE\n")
    with_executor("""
        def tasks():
            import plugin
            plugin.SCALE = 7
            yield plugin.scale
        assert list(executor.map(lambda task: task(), tasks())) == [7]
        seen = []
        def items():
            seen.append(__import__("colorsys").ONE_THIRD)
            yield
        assert list(executor.map(lambda _: len(seen), items())) == [0]
        def limits():
            __import__("numpy").seterr(over="log")
            yield
        def look(_): return __import__("numpy").geterr()["over"]
        assert list(executor.map(look, limits())) == ["log"]
    """)


def test_a_finalizer_that_writes_a_compressed_file_can_use_libraries(run):
    script = """
        import gzip, numpy
        class Writer:
            def __init__(self): self.file = gzip.open("out.gz", "wt")
            def __del__(self): numpy.savetxt(self.file, [1, 2])
        def setup():
            global writer
            writer = Writer()
        space.out("job", 1)
        space.work(lambda job: None, "job", int, setup=setup, processes=1, until_done=True)
        print(len(gzip.open("out.gz").readlines()))
    """
    assert run(script) == "2\n"


def test_map_sends_a_set_or_a_class_as_it_was_yielded(with_executor):
    with_executor("""
        class Config: rate = 0
        chosen = set()
        def steps(given):
            for Config.rate in range(1, 5):
                chosen.add(Config.rate)
                steps.rate = Config.rate
                yield given
        assert list(executor.map(lambda each=chosen: len(each), steps(chosen))) == [1, 2, 3, 4]
        assert list(executor.map(lambda each=Config: each.rate, steps(Config))) == [1, 2, 3, 4]
        assert list(executor.map(lambda each=steps: each.rate, steps(steps))) == [1, 2, 3, 4]
    """)


@pytest.mark.parametrize("mode", ["rb", "wb"])
def test_a_compressed_file_costs_no_other_finalizer_its_constants(run, mode):
    script = f"""
        import gzip
        class Log:
            columns = range(2)
            def __init__(self): self.file = open("log", "w")
            def __del__(self): print(*self.columns, file=self.file, flush=True)
        class Job:
            def __call__(self, job): self.log, self.file = Log(), gzip.open("a.gz", "{mode}")
        gzip.open("a.gz", "wb").close()
        space.out("job", 1)
        space.work(Job(), "job", int, processes=1, until_done=True)
        print(open("log").read())
    """
    assert run(script).split() == ["0", "1"]
