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
    _try("next", lambda: _executor.submit(abs, -1).result())
    assert _found.pop("next") == 1 or "refused" in _found["submit"]
try:
    _setup and _setup()
    _plain = [_called(3), _called(3)]
except Exception:
    _plain = []
print(_json.dumps([_plain, _found]))
"""
# What the refusal names.
REFUSALS = {
    "a mapped file": "memmap",
    "a manager": "Manager",
    "the order of sets": "'ring' has got new members",
    "a set for marshal": "use pickle",
    "a log filter with a lock, used": "'stopping'",
    "a reloaded module": "'helper' is a copy",
    "a generator in a spawned pool": "'rng' holds a random generator",
    "the class of a set": "isinstance",
    "a constructor that fills a library's table": "'mimetypes.suffix_map'",
    "a constructor that calls a setter": "calendar.setfirstweekday",
    "a setter in a namesake of a sent function": "calendar.setfirstweekday",
    "a setter that keeps its argument's value": "library.set_defaults",
    "a setter that is given its library's own object": "library.set_bits",
    "a parameter that has a setter": "options.set_bits",
    "a parameter that leads to a setter": "options.set_bits",
    "a parameter that loses a variable": "'library.limit'",
    "a parameter that is given to setattr": "options.setattr",
    "a variable that only data names": "'CUTOFF'",
    "a variable that only native code sees": "'DB'",
    "a large default that setup does not replace": "'MODEL'",
    "a table of IDs": "IDs",
    "identities": "__subclasses__",
    "assignments to libraries": "'rdkit.Chem.Descriptors._descList'",
    "what calls have changed in pure Python libraries": "ElementTree.register_namespace",
    "a reducer of copyreg, beside those of NumPy": "copyreg.pickle",
    "a log that the job reads": "'log'",
    "instances that their own class names": "'Only'",
    "the order of subclasses": "__subclasses__",
    "hooks that use their own class and its tables": "'Model'",
    "a growing set that its members' class names": "'METALS'",
    "a graph of hashed nodes in their class": "'Node'",
    "a private connection that the constructor makes": "'memo'",
    "a table whose keys have become equal": "'MASSES'",
    "a class that is registered as a sequence": "collections.abc.Mapping.register",
    "module: registered class": "c.Sequence.register",
    "module: sqlite adapter": "sqlite3.register_adapter",
    "module: native library": "'lab.libc'",
    "module: fingerprinter": "'lab.GEN'",
    "module: lookup database": "'lab.DB'",
    "module: csv dialect": "csv.register_dialect",
    "module: scipy-style errors": "sys.setswitchinterval",
    "main has a module set a library": "calendar.setfirstweekday",
    "main sets an unknown library": "calendar.setfirstweekday",
    "main sets a library by another verb": "mimetypes.init",
    "a callable object that shows warnings": "'warnings.showwarning'",
    "a private table with a connection": "'table'",
    "a generator that seeds itself through a stored method": "'compute'",
    "a generator that pickles its attributes": "'compute'",
    "main sets a native object": "'options'",
    "main fills a database": "'database'",
    "main fills a database through a cursor": "'database'",
    "main sets the options of a native object": "'morgan'",
    "main keeps and sets the options of a native object": "'morgan'",
    "a module that only configures a library": "calendar.setfirstweekday",
    "main adds a handler that the job reads": "'log'",
    "main advances an iterator": "'numbers'",
    "a module that only a computed text asks for": "'lab'",
    "a module's connection that setup only names": "'lab.DB'",
    "a library that needs a module which opens a database": "'helper'",
    "a module's connection whose error is caught": "'helper.UNUSED'",
    "a search for rules, one of which has a connection": "'lab.DB'",
}
# Where the program has all that it does not do under its guard.
PLACES = "script", "module"
# Their functions read a variable that is made under the guard, which a module would not have.
ONLY_IN_SCRIPT = {
    *("an object with a finalizer", "main trains a model", "main names a molecule"),
    "main has called a function that dispatches",
}
CASES = [(n, p) for n in PROGRAMS for p in PLACES if p == "script" or n not in ONLY_IN_SCRIPT]


def script_of(code, place, folder):
    module, _, code = dedent(code).rpartition("# SCRIPT\n")
    (folder / "site-packages").mkdir()
    lab, _, library = module.partition("# LIBRARY\n")
    (folder / "lab.py").write_text(lab)
    (folder / "site-packages/library.py").write_text(library)
    (folder / "helper.py").write_text(HELPER)
    code, _, after = code.partition("# WORK\n")
    top, _, main = code.partition("# MAIN\n")
    rest = f"{main}\n{EVERY_WAY}{after}"
    if place == "module":
        (folder / "top.py").write_text(top)
        top = "from top import *"
    return f"import shardline\n{top}\n{GUARD}{indent(rest, '    ')}"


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


@pytest.mark.parametrize(("name", "place"), CASES)
def test_every_way_gives_the_program_s_own_result_or_names_what_it_refuses(outcomes, name, place):
    refusals = outcomes(PROGRAMS[name], place)
    words = REFUSALS.get(name)
    assert bool(refusals) == bool(words), refusals
    for each in refusals.values():
        assert words in each.replace("'top.", "'")
        assert "setup=" in each or "use the space" in each
