"""A child runs none of the program's statements again, and serves one program."""

import json
import os
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path
from textwrap import dedent

import cloudpickle
import msgpack
import pytest

import shardline
from shardline._futures import tuples, unpacking
from shardline._work.job import NeedsNewChild

pytestmark = pytest.mark.usefixtures("own_cache")

WRITES = """
import shardline, sqlite3
from rdkit import Chem
def note_run():
    with sqlite3.connect("runs.db") as database:
        database.execute("create table if not exists runs (n)")
        database.execute("insert into runs values (1)")
    shardline.connect(space=%r).out("row")
    return Chem.SDWriter("poses.sdf")
poses = note_run()
poses.write(Chem.MolFromSmiles("C")), poses.flush()
poses_written = [1]
def double(n): return 2 * n * poses_written[0]
"""
BOTH_WAYS = """
if __name__ == "__main__":
    open("poses.sdf", "a").write("end")
    space.out("job", 1)
    space.work(lambda job: job.out("result", double(1)), "job", int, until_done=True)
    with space.executor(processes=1) as executor:
        assert executor.submit(double, 2).result() == 4
"""


@pytest.fixture
def worker(space, shardline_cluster, tmp_path):
    """A worker with one process, in a folder that has none of the program's files."""
    (folder := tmp_path / "elsewhere").mkdir()
    where = "--addr", shardline_cluster.addresses, "--space", space.name
    with subprocess.Popen(
        [sys.executable, "-m", "shardline.worker", *where], cwd=folder
    ) as process:
        yield
        process.terminate()


@pytest.mark.parametrize("place", ["script", "module"])
def test_no_child_repeats_a_write_from_the_top_of_the_program(space, run, tmp_path, place):
    (tmp_path / "lab.py").write_text(top := WRITES % space.name)
    run((top if place == "script" else "from lab import double") + BOTH_WAYS)
    assert sqlite3.connect(tmp_path / "runs.db").execute("select n from runs").fetchall() == [(1,)]
    assert (tmp_path / "poses.sdf").read_text().endswith("$$$$\nend")
    assert space.count("row").waiting == 1
    assert space.take("result", int) == ("result", 2)


@pytest.mark.parametrize("end", ["", "if __name__ == '__main__': pass"])
def test_a_script_that_sends_a_function_from_outside_a_guard_runs_once(run, tmp_path, end):
    run(f"""
        print("ran", file=open("runs", "a"), flush=True)
        def double(n): return 2 * n
        space.out("job", 1)
        space.work(lambda job: job.out("result", double(1)), "job", int, until_done=True)
        with space.executor(processes=1) as executor:
            assert executor.submit(double, 2).result() == 4
        {end}
    """)
    assert (tmp_path / "runs").read_text() == "ran\n"


def test_a_script_that_sends_a_function_after_its_guard_runs_once(run, tmp_path):
    run("""
        print("ran", file=open("runs", "a"), flush=True)
        if __name__ == "__main__": pass
        with space.executor(processes=1) as executor:
            assert executor.submit(lambda: 1).result() == 1
    """)
    assert (tmp_path / "runs").read_text() == "ran\n"


def test_a_relative_change_of_folder_above_the_guard_counts_once(run, tmp_path):
    (tmp_path / "data/data").mkdir(parents=True)
    run("""
        import os
        os.chdir("data")
        if __name__ == "__main__":
            with space.executor(processes=1) as executor:
                assert executor.submit(lambda: os.getcwd()).result() == os.getcwd()
    """)


def test_a_named_function_is_imported_and_a_named_setup_shares_the_copy(space, run, tmp_path):
    (tmp_path / "lab.py").write_text(
        "import sqlite3\nDB, TABLE = sqlite3.connect(':memory:'), {}\n"
        "def load(): TABLE['weight'] = 2\n"
        "def dock(job): job.out('result', DB.execute('select ?', [job.state]).fetchone()[0])"
    )
    (tmp_path / "late.py").write_text("from lab import load")
    run("""
        import lab
        space.out("job")
        space.work("lab:dock", "job", setup=lambda: 7, until_done=True)
        weigh = lambda: lab.TABLE["weight"]
        with space.executor(processes=1, setup="lab:load") as executor:
            assert executor.submit(weigh).result() == 2
        with space.executor(processes=1, setup="late:load") as executor:
            assert executor.submit(weigh).result() == 2
            import late
            assert executor.submit(lambda: late.load and weigh()).result() == 2
    """)
    assert space.take("result", int) == ("result", 7)


def test_a_call_does_not_see_what_the_program_has_deleted_or_restored(run):
    run("""
        import textwrap
        def look():
            try: return cutoff, textwrap.fill("a")
            except NameError: return None, textwrap.fill("a")
        with space.executor(processes=1) as executor:
            cutoff, plain, textwrap.fill = 2, textwrap.fill, lambda text: plain(text) * 2
            assert [executor.submit(look).result() for _ in range(2)] == [(2, "aa")] * 2
            del cutoff
            assert executor.submit(look).result() == (None, "aa")
            textwrap.fill = plain
            assert executor.submit(look).result() == (None, "a")
    """)


def test_each_call_sees_the_changes_to_a_module_s_class_and_variables(run, tmp_path):
    (tmp_path / "lab.py").write_text(
        "import dataclasses\nDB = None\n"
        "@dataclasses.dataclass\nclass Box:\n    size: int = 1\n    def get(self): return 1"
    )
    run("""
        import lab, pytest, sqlite3
        look = lambda: (lab.Box().get(), repr(getattr(lab.Box, "extra", None)), repr(lab.Box()))
        with space.executor(processes=1) as executor:
            for change in (
                "pass",
                "lab.Box.get = lambda self, n=2: n",
                "lab.Box.get.__defaults__ = 3,",
                "lab.Box.__init__.__defaults__ = 4,",
                "lab.Box.extra = []",
                "lab.Box.extra.append(1)",
                "del lab.Box.extra",
            ):
                exec(change)
                assert executor.submit(look).result() == look(), change
            has_database = lambda: lab.DB is not None
            assert not executor.submit(has_database).result()
            lab.DB = sqlite3.connect(":memory:")
            with pytest.raises(shardline.Invalid, match="lab.DB"):
                executor.submit(has_database).result()
    """)


def test_a_worker_elsewhere_needs_none_of_the_program_s_files(run, tmp_path, worker):
    (tmp_path / "lab").mkdir()
    (tmp_path / "lab/__init__.py").write_text("from .scoring import score")
    (tmp_path / "lab/scoring.py").write_text("WEIGHT = 1\ndef score(n): return n * WEIGHT")
    run("""
        import lab, os, shutil, sys
        NAMES = [os.path.basename(sys.argv[0])]
        def dock(n): return lab.score(n), NAMES, space.count("job", int).waiting, os.getpid()
        if __name__ == "__main__":
            with space.executor() as executor:
                found = []
                for lab.scoring.WEIGHT in range(5):
                    found.append(executor.submit(dock, 2).result())
                    shutil.rmtree("lab", ignore_errors=True)
            assert found == [(2 * n, ["script.py"], 0, found[0][3]) for n in range(5)], found
    """)


NOTES_ITS_RUNS = "with open('runs', 'a') as file: file.write('x')\nWEIGHT = 3"
LIBRARIES = {
    "module": "import lab\ndef score(): return lab.WEIGHT",
    "constant": "from lab import WEIGHT\ndef score(): return WEIGHT",
    "inside a function": "def score():\n    import lab\n    return lab.WEIGHT",
}
SCORES_BOTH_WAYS = """
    import sys
    sys.path += "site-packages", "source"
    import lab, library
    def refusal(call):
        try:
            assert call() == 3
        except shardline.Invalid as error:
            return str(error)
    def by_work():
        space.out("job")
        space.work(lambda job: job.out("score", library.score()), "job", until_done=True)
        return space.take("score", int)[1]
    def by_future():
        with space.executor(processes=1) as executor:
            return executor.submit(lambda: library.score()).result()
    for text in map(refusal, (by_work, by_future)):
        assert %s, text
"""


def install_library(folder, library, lab):
    for name in "site-packages", "source":
        (folder / name).mkdir()
    (folder / "site-packages/library.py").write_text(library)
    (folder / "source/lab.py").write_text(lab)


@pytest.mark.parametrize("library", LIBRARIES)
def test_a_library_does_not_make_a_child_repeat_a_module_s_write(run, tmp_path, library):
    install_library(tmp_path, LIBRARIES[library], NOTES_ITS_RUNS)
    run(SCORES_BOTH_WAYS % """ "a library imports your module 'lab'" in text""")
    assert (tmp_path / "runs").read_text() == "x"


@pytest.mark.parametrize("library", LIBRARIES)
def test_a_library_may_import_a_module_whose_top_calls_nothing(run, tmp_path, library):
    lab = "WEIGHT = 3\ndef main(): print(WEIGHT)\nif __name__ == '__main__': main()"
    install_library(tmp_path, LIBRARIES[library], lab)
    run(SCORES_BOTH_WAYS % "text is None")


# Each has the module's text, and the statements that import it and leave it with a weight of 3.
CHANGES = {
    "environment": (
        "import os\nWEIGHT = 3 if 'LATE' not in os.environ else 1",
        "import lab, os; os.environ['LATE'] = '1'",
    ),
    "edit": ("WEIGHT = 3", "import lab; print('WEIGHT = 10', file=open(lab.__file__, 'w'))"),
    "assignment": ("WEIGHT = 1", "import lab; lab.WEIGHT = 3"),
}


@pytest.mark.parametrize("library", LIBRARIES)
@pytest.mark.parametrize("change", CHANGES)
def test_a_library_never_gets_another_value_of_your_module(run, tmp_path, library, change):
    lab, statements = CHANGES[change]
    install_library(tmp_path, LIBRARIES[library], lab)
    script = SCORES_BOTH_WAYS.replace("import lab, library", f"{statements}; import library")
    is_copied = (library, change) == ("module", "assignment")
    run(script % ("text is None" if is_copied else """ "your module 'lab'" in text"""))


def test_a_library_never_gets_a_table_that_the_program_has_filled_as_it_was(run, tmp_path):
    install_library(tmp_path, "from lab import TERMS\ndef score(): return sum(TERMS)", "TERMS = []")
    script = SCORES_BOTH_WAYS.replace("lab, library", "lab, library; lab.TERMS.append(3)")
    run(script % """ "your module 'lab'" in text""")


def test_a_module_that_a_library_imports_may_have_filled_its_cache(run, tmp_path):
    lab = "known = None\ndef weight():\n    global known\n    known = known or 3\n    return known"
    install_library(tmp_path, "import lab\ndef score(): return lab.weight()", lab)
    script = SCORES_BOTH_WAYS.replace("lab, library", "lab, library; score = library.score()")
    run(script % "text is None")


@pytest.mark.parametrize("requires", ["My.Lab>=1", "another"])
def test_only_a_declared_dependency_that_is_being_edited_is_a_library(run, tmp_path, requires):
    install_library(tmp_path, LIBRARIES["module"], "WEIGHT = int('3')")
    origin = {"url": (tmp_path / "source").as_uri(), "dir_info": {"editable": True}}
    for name, text in {
        "library-1.dist-info/METADATA": f"Name: library\nRequires-Dist: {requires}",
        "my_lab-1.dist-info/METADATA": "Name: my_lab",
        "my_lab-1.dist-info/direct_url.json": json.dumps(origin),
    }.items():
        (path := tmp_path / "site-packages" / name).parent.mkdir(exist_ok=True)
        path.write_text(text)
    run(SCORES_BOTH_WAYS % ("'lab' in text" if requires == "another" else "text is None"))


@pytest.mark.parametrize("start", [["-m", "lab.cli"], ["-c", "import lab.cli; lab.cli.main()"]])
@pytest.mark.parametrize("way", ["work", "submit"])
def test_a_program_that_is_installed_as_a_whole_counts_as_one_s_own(
    space, shardline_cluster, tmp_path, start, way
):
    (package := tmp_path / "site-packages/lab").mkdir(parents=True)
    (package / "__init__.py").touch()
    (package / "config.py").write_text("RADIUS = 2")
    (package / "cli.py").write_text(
        dedent(f"""
        import shardline
        from . import config
        def dock(job): job.out("radius", config.RADIUS)
        def main():
            config.RADIUS = 3
            space = shardline.connect({shardline_cluster.addresses!r}, space={space.name!r})
            if {way == "work"}:
                space.out("job")
                return space.work(dock, "job", until_done=True)
            with space.executor(processes=1) as executor:
                executor.submit(dock, space).result()
        if __name__ == "__main__": main()
        """)
    )
    subprocess.run([sys.executable, *start], cwd=package.parent, check=True)
    assert space.take("radius", int) == ("radius", 3)


def test_a_seed_above_the_guard_does_not_give_children_the_same_numbers(run):
    run("""
        import numpy, pytest, random
        random.seed(1), numpy.random.seed(1)
        def draw(*_): return random.random(), numpy.random.random()
        if __name__ == "__main__":
            with space.executor(processes=2) as executor:
                assert len({n for pair in executor.map(draw, range(20)) for n in pair}) == 40
            space.out("job")
            with pytest.raises(shardline.Invalid, match="has seeded"):
                space.work(lambda job: job.out("drawn", *draw()), "job", until_done=True)
    """)


def test_setup_runs_once_in_a_process_and_again_when_its_variables_change(run):
    run("""
        import os, sqlite3
        def connect():
            global database
            print(os.getpid(), file=open("setups", "a"), flush=True)
            database = sqlite3.connect(":memory:")
            database.execute(f"create table weights as select {WEIGHT}")
        def score(n): return n * database.execute("select * from weights").fetchone()[0]
        with space.executor(processes=1, setup=connect) as executor:
            for WEIGHT in 2, 3:
                assert [executor.submit(score, n).result() for n in (1, 2)] == [WEIGHT, 2 * WEIGHT]
        assert len(set(setups := list(open("setups")))) == len(setups) == 2
    """)


def test_setup_may_be_a_name_or_a_coroutine_and_its_failure_costs_tries(space, tmp_path):
    async def enter():
        os.chdir(tmp_path)

    with space.executor(processes=1, setup=enter) as executor:
        assert executor.submit(os.getcwd).result() == str(tmp_path)
    with space.executor(processes=1, setup="gc:disable") as executor:
        assert not executor.submit(lambda: __import__("gc").isenabled()).result()
    with space.executor(processes=1, setup=lambda: 1 / 0) as executor:
        assert "ZeroDivisionError" in str(executor.submit(int).exception())
    with pytest.raises(shardline.Invalid, match="setup must be a function"):
        space.executor(setup=3)


def test_two_programs_on_one_worker_see_nothing_of_each_other(spawn, worker):
    script = """
        import calendar, decimal, json, os, sys
        NAME, decimal.getcontext().prec = %r, %d
        def look(_):
            before = os.environ.setdefault("OWNER", NAME), vars(calendar).setdefault("owner", NAME)
            return *before, decimal.getcontext().prec, os.getpid()
        with space.executor() as executor:
            print("ready", flush=True)
            input()
            print(json.dumps([executor.submit(look, n).result() for n in range(100)]))
    """
    programs = {each: spawn(script % each) for each in (("first", 5), ("second", 9))}
    for each in programs.values():
        each.stdout.readline()
    for each in programs.values():
        print(file=each.stdin, flush=True)
    for (name, digits), each in programs.items():
        found = json.loads(each.stdout.readline())
        assert {tuple(row[:3]) for row in found} == {(name, name, digits)}


def test_a_child_stays_with_its_program_while_that_has_calls_but_not_for_ever(monkeypatch):
    def verdict(at, *, may_wait=True):
        monkeypatch.setattr(unpacking.time, "monotonic", lambda: at)
        with pytest.raises((unpacking.NotItsTurn, NeedsNewChild)) as raised:
            stage.admit(unpacking.Header("", b"other", ()), may_wait=may_wait)
        return raised.type

    stage = unpacking.Stage()
    stage._owner, stage._start_seconds = b"own", 2
    for stage._last_served_at in range(100, 120):
        assert verdict(stage._last_served_at + 1) is unpacking.NotItsTurn
    assert verdict(120, may_wait=False) is NeedsNewChild
    stage._last_served_at = 121
    assert verdict(122) is NeedsNewChild
    stage._first_passed_at = 0
    assert verdict(124) is NeedsNewChild


def test_a_new_program_s_call_goes_to_the_next_child_without_being_handed_back(space, caplog):
    """A call that was handed back would be logged, and its slot would rest."""
    with space.executor(processes=1) as first, space.executor(setup=int) as second:
        assert len({each.submit(os.getpid).result() for each in (first, second, first)}) == 3
    assert "handed back" not in caplog.text


def test_a_call_of_an_earlier_release_is_parked_with_the_reason(space):
    space.out(tuples.CALL, "old", 1, tuples.join(b"\x02", b""), tuples.join(b""))
    with space.executor(processes=1):
        space.wait(*tuples.CALLS, allow_parked=True)
    assert "comes from an earlier release" in next(space.parked(*tuples.CALLS)).error


@pytest.mark.skipif(not shutil.which("python3.14"), reason="it needs python3.14")
def test_an_unknown_annotation_leaves_the_others(space, shardline_cluster):
    script = """if True:
        import annotationlib, shardline
        class Settings:
            poses: int = 1
            template: list[Mol] = None
        def kinds(job: Unknown):
            found = annotationlib.get_annotations(Settings, format=annotationlib.Format.FORWARDREF)
            job.out("result", found["poses"]("3"), len(found))
        space = shardline.connect()
        space.out("job")
        space.work(kinds, "job", tries=1, until_done=True)
    """
    path = ":".join(
        str(Path(each.__file__).parents[1]) for each in (shardline, msgpack, cloudpickle)
    )
    settings = {"SHARDLINE_ADDR": shardline_cluster.addresses, "SHARDLINE_SPACE": space.name}
    environment = os.environ | settings | {"PYTHONPATH": path}
    subprocess.run(["python3.14", "-c", script], env=environment, check=True)
    assert space.take("result", int, int) == ("result", 3, 2)


@pytest.mark.parametrize("folder", ["lib/site-packages/kit/Contrib", "share/Kit/Contrib"])
def test_a_worker_elsewhere_gets_the_arguments_and_a_library_s_own_folder(
    run, tmp_path, worker, folder
):
    (tmp_path / folder).mkdir(parents=True)
    (tmp_path / folder / "scorer.py").write_text(
        "import sqlite3\nDB = sqlite3.connect(':memory:')\n"
        "def score(): return DB.execute('select 7').fetchone()"
    )
    run(f"""
        import os, sys
        from shardline._work.sending import program
        program._SHARED_FOLDER = os.path.abspath("share")
        sys.path.append(os.path.abspath("{folder}"))
        import scorer
        with space.executor() as executor:
            assert executor.submit(lambda: sys.argv).result() == sys.argv
            assert executor.submit(lambda: scorer.score()).result() == (7,)
    """)


def test_a_worker_drops_the_handler_and_the_level_that_the_program_has_dropped(run, tmp_path):
    run("""
        import logging
        log = logging.getLogger("dock")
        def look(): return log.level, [each.baseFilename for each in log.handlers]
        with space.executor(processes=1) as executor:
            for level, files in (10, "a"), (10, "b"), (0, ""):
                log.level, log.handlers = level, list(map(logging.FileHandler, files))
                assert executor.submit(look).result() == look()
    """)
