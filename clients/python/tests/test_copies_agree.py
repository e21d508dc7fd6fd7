"""A function gives the program's own result through `work` and futures, or is refused."""

import json
import os
import subprocess
import sys
from textwrap import dedent, indent

import pytest

from copied_programs import HELPER, PROGRAMS

GUARD = "if __name__ == '__main__':\n"
# The plain call comes last, since it may change the program.
EVERY_WAY = """
import json as _json
_space, _found = shardline.connect(), {}
def _try(way, call):
    try:
        _found[way] = call()
    except shardline.Invalid as refusal:
        _found[way] = {"refused": str(refusal)}
def _work():
    _space.out("job", 3)
    dock = lambda job: job.out("work", repr(compute(job.tuple[1])))
    _space.work(dock, "job", int, setup=_setup, tries=1, until_done=True)
    return _space.take("work", str)[1]
_setup, _called = globals().get("setup"), lambda n: repr(compute(n))
_try("work", _work)
with _space.executor(processes=1, setup=_setup) as _executor:
    _try("submit", lambda: _executor.submit(_called, 3).result())
    _try("map", lambda: next(_executor.map(lambda function: function(3), [_called])))
    assert _executor.submit(abs, -1).exception() is None or "refused" in _found["submit"]
try:
    _setup and _setup()
    _plain = [_called(3), _called(3)]
except Exception:
    _plain = []
print(_json.dumps([_plain, _found]))
"""
# What the refusal names if the program's state is above the guard, and if it is anywhere else.
REFUSALS = {
    "changed variables of a module": (None, "'helper.WEIGHTS'"),
    "modules that the function imports": ("overwrites", None),
    "a module that was loaded from a path": (None, "'plugin'"),
    "classes": (None, "'Vina'"),
    "variables of libraries": (None, "'math.erf'"),
    "classes of libraries": (None, "'fractions.Fraction.__str__'"),
    "molecules and RDKit's settings": ("'query'", None),
    "a mapped file": ("overwrites", "memmap"),
    "a manager": ("'shared'", "Manager"),
    "the order of sets": ("'FEATURES'", "'FEATURES'"),
    "caches with arguments": ("'caches'", None),
    "identities": ("__subclasses__", "__subclasses__"),
    "assignments to libraries": (None, "'rdkit.Chem.Descriptors._descList'"),
    "what calls have changed in pure Python libraries": (None, "ElementTree.register_namespace"),
    "a reducer of copyreg, beside those of NumPy": (None, "copyreg.pickle"),
    "a log that the job reads": (None, "'log'"),
    "instances that their own class names": (None, "'Atom'"),
    "the order of subclasses": ("__subclasses__", "__subclasses__"),
    "hooks that use their own class and its tables": (None, "'Model'"),
    "a growing set that its members' class names": ("'METALS'", "'METALS'"),
    "a graph of hashed nodes in their class": (None, "'Node'"),
    "a private connection that the constructor makes": (None, "'memo'"),
    "a table whose keys have become equal": (None, "'MASSES'"),
    "a class that is registered as a sequence": (None, "collections.abc.Mapping.register"),
    "main fills a module's dict": ("'lab.CONFIG'", "'lab.CONFIG'"),
    "main sets a module's object": ("'lab.cfg'", "'lab.cfg'"),
    "main calls a module's init": ("'lab._model'", "'lab._model'"),
    "main has a module set a library": ("calendar.setfirstweekday", "calendar.setfirstweekday"),
    "main sets an unknown library": ("calendar.setfirstweekday", "calendar.setfirstweekday"),
    "main sets a library by another verb": ("mimetypes.init", "mimetypes.init"),
    "columns from a set": ("'FEATURES'", "'FEATURES'"),
    "a set in an object": ("'features'", "'features'"),
    "a callable object that shows warnings": (None, "'warnings.showwarning'"),
    "a private table with a connection": (None, "'table'"),
    "a generator that seeds itself through a stored method": ("'compute'", "'compute'"),
    "a generator that pickles its attributes": ("'compute'", "'compute'"),
    "main sets a native object": ("'options'", "'options'"),
    "main fills a database": ("'database'", "'database'"),
    "main fills a database through a cursor": ("'database'", "'database'"),
    "main sets the options of a native object": ("'morgan'", "'morgan'"),
    "main keeps and sets the options of a native object": ("'morgan'", "'morgan'"),
    "main deletes a variable": ("'cutoff'", None),
    "main changes a cached result": ("'load'", None),
    "main patches a library": ("'statistics.fsum'", "'statistics.fsum'"),
    "a module is edited after its import": ("'lab.f'", "'lab.f'"),
    "main adds a handler that the job reads": ("'log'", "'log'"),
    "main deletes a module's variable": ("'helper.FACTOR'", "'helper.FACTOR'"),
    "main advances an iterator": ("'numbers'", "'numbers'"),
}
PLACES = "above", "under", "unguarded"


def script_of(code, place, folder):
    module, _, code = dedent(code).rpartition("# SCRIPT\n")
    (folder / "site-packages").mkdir()
    (folder / ("site-packages/library.py" if "# LIBRARY" in module else "lab.py")).write_text(
        module
    )
    (folder / "helper.py").write_text(HELPER)
    code, _, after = code.partition("# WORK\n")
    top, _, main = code.partition("# MAIN\n")
    rest = f"{main}\n{EVERY_WAY}{after}"
    return (
        "import shardline\n"
        + {
            "above": f"{top}\n{GUARD}{indent(rest, '    ')}",
            "under": GUARD + indent(f"{top}\n{rest}", "    "),
            "unguarded": f"{top}\n{rest}",
        }[place]
    )


@pytest.fixture
def outcomes(tmp_path, shardline_cluster, space, own_cache):
    """Return the refusals of each way, after checking that any other outcome is the plain one."""

    def outcomes(code, place):
        (tmp_path / "script.py").write_text(script_of(code, place, tmp_path))
        settings = {
            "SHARDLINE_ADDR": shardline_cluster.addresses,
            "SHARDLINE_SPACE": space.name,
            "PYTHONHASHSEED": "",
            "PYTHONPATH": str(tmp_path / "site-packages"),
        }
        output = subprocess.check_output(
            [sys.executable, "script.py"], env=os.environ | settings, cwd=tmp_path, timeout=100
        )
        plain, found = json.loads(output.splitlines()[-1])
        refusals = {way: each["refused"] for way, each in found.items() if type(each) is dict}
        for way in found.keys() - refusals.keys():
            # The call of `map` is the second in its process.
            assert found[way] in plain[: 1 + (way == "map")], way
        return refusals

    return outcomes


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("name", PROGRAMS)
def test_every_way_gives_the_program_s_own_result_or_names_what_it_refuses(outcomes, name, place):
    refusals = outcomes(PROGRAMS[name], place)
    words = REFUSALS.get(name, (None, None))[place != "above"]
    assert bool(refusals) == bool(words), refusals
    for each in refusals.values():
        assert words in each
        assert "setup=" in each or "use the space" in each
