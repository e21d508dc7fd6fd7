"""Programs from a seed, which cross the ways to bind, change and read a name, and to be started.

Each function gives a plain loop's result. One that hides which name it reads may be refused.
"""

import json
import os
import random
import subprocess
import sys

import pytest

SEED = int(os.environ.get("SHARDLINE_SEED", 85))
VARIABLES, THROUGH_WORK = 60, 2

# In all of these, X is the variable and V a value. HERE is the namespace, by a way that is unseen.
HERE = "sys._getframe().f_globals"
VALUES = "{n}", "None", "'text {n}'", "[{n}]", "{{'a': [{n}]}}", "math.nan", "set('chemistry{n}')"
BINDS = [
    "X = V",
    "_, X = 0, V",
    "for X in [V]: pass",
    "(X := V)",
    "globals()['X'] = V",
    "exec('X = given', globals(), globals().update(given=V))",
    "def bind():\n    global X\n    X = V\nbind()",
]
CHANGES = "pass", "X = V", "del X", "HERE['X'] = V", "grow(X)"
CHANGES_BY_SETUP = [
    "global X; X = V",
    "global X; del X",
    "global X\n    if not sys.path: X = V",
    "global X; X = [X, V]",
    "HERE['x'.upper() + NUMBER] = V",
    "grow(X)",
]
READS = [
    "return X",
    "return X is None, X is math.nan",
    "return [X for _ in range(2)]",
    "return (lambda: X)()",
    "class Reader: found = X\n        return Reader.found",
    "return globals().get('x'.upper() + NUMBER, 'default')",
    "return eval('x'.upper() + NUMBER)",
]
HIDDEN_READS = [
    "return HERE.get('x'.upper() + NUMBER, 'default')",
    "return HERE.get('x'.upper() + NUMBER) is None",
    "return 'x'.upper() + NUMBER in HERE",
    "return isinstance(HERE.get('x'.upper() + NUMBER), list)",
    "return HERE.get('x'.upper() + NUMBER) or 'default'",
]
READER = """
def read_{n}():
    try:
        {read}
    except NameError:
        return "missing"
"""
TOP = """
import math, sys
def grow(value):
    if type(value) is list: value.append(0)
"""
# The program changes its variables between two rounds, and a plain loop follows each.
DRIVER = """
def drive(readers, setup, change, loop):
    import json, shardline
    def attempt(call):
        try: return call()
        except shardline.Invalid as refusal: return f"refused: {refusal}"
    def through_work(read):
        space.out("job")
        work = lambda job: job.out("found", repr(read()))
        space.work(work, "job", setup=setup, tries=1, limit=1)
        return space.take("found", str, timeout=0.5)[1]
    space, found = shardline.connect(), []
    with space.executor(processes=1, setup=setup) as executor:
        for _ in range(2):
            futures = [executor.submit(lambda read=read: repr(read())) for read in readers]
            found.append([[attempt(each.result) for each in futures], loop(readers, setup)])
            change()
    for read in readers[:%d]:
        found.append([[attempt(lambda: through_work(read))], loop([read], setup)])
        space.cancel("job")
    print(json.dumps(found))
def loop(readers, setup):
    import json, os
    source, sink = os.pipe()
    if not os.fork():
        setup()
        os.write(sink, json.dumps([repr(read()) for read in readers]).encode())
        os._exit(0)
    os.wait()
    return json.loads(os.read(source, 1 << 16))
"""
START = "drive(readers, setup, change, loop)"
NOTEBOOK = """
from IPython.core.interactiveshell import InteractiveShell
for cell in %r:
    InteractiveShell.instance().run_cell(cell, store_history=True).raise_error()
"""
LOADS_FROM_PATH = """
import importlib.util
spec = importlib.util.spec_from_file_location("plugin", "lab.py")
spec.loader.exec_module(plugin := importlib.util.module_from_spec(spec))
readers, setup, change = plugin.readers, plugin.setup, plugin.change
"""
# For each host: the interpreter's flags, and the script, given the definitions and the driver.
HOSTS = {
    "script": ([], lambda lab, driver: lab + driver),
    "module": ([], lambda _, driver: "from lab import readers, setup, change" + driver),
    "path": ([], lambda _, driver: LOADS_FROM_PATH + driver),
    "profiler": (["-m", "cProfile", "-o", os.devnull], lambda lab, driver: lab + driver),
    "notebook": ([], lambda lab, driver: NOTEBOOK % [lab, driver]),
    "%run": ([], lambda _, driver: NOTEBOOK % ["%run lab.py", driver]),
}


def generate(rng):
    """Return the definitions, and for each reader its text and whether it may be refused."""
    top, by_setup, later, readers = [TOP], [], [], []

    def fill(text, values=VALUES):
        value = rng.choice(values).format(n=rng.randrange(100))
        text = text.replace("X", f"X{n}").replace("V", value).replace("NUMBER", repr(str(n)))
        return text.replace("HERE", HERE)

    for n in range(VARIABLES):
        own = [fill(rng.choice(BINDS))]
        if rng.random() < 0.4:
            # A set that a child makes has the child's order.
            own.append(f"def setup_{n}():\n    {fill(rng.choice(CHANGES_BY_SETUP), VALUES[:-1])}")
            by_setup.append(f"setup_{n}")
        else:
            own.append(fill(rng.choice(CHANGES)))
            own.append(f"def change_{n}():\n    global X{n}; X{n} = {fill('V')}")
            later += [f"change_{n}"] * rng.randrange(2)
        read = rng.choice(READS + HIDDEN_READS)
        own.append(READER.format(n=n, read=fill(read)))
        top += own
        readers.append(("\n".join(own), read in HIDDEN_READS))
    top.append(f"readers = [{', '.join(f'read_{n}' for n in range(VARIABLES))}]")
    for name, steps in ("setup", by_setup), ("change", later):
        top.append(f"def {name}(): {'; '.join(f'{each}()' for each in steps)}")
    return "\n".join(top) + "\n", readers


@pytest.mark.parametrize("host", HOSTS)
def test_each_function_equals_its_loop_or_is_refused(
    host, tmp_path, shardline_cluster, space, own_cache
):
    lab, readers = generate(random.Random(f"{SEED} {host}"))
    flags, script = HOSTS[host]
    (tmp_path / "lab.py").write_text(lab)
    (tmp_path / "script.py").write_text(script(lab, DRIVER % THROUGH_WORK + START))
    settings = {"SHARDLINE_ADDR": shardline_cluster.addresses, "SHARDLINE_SPACE": space.name}
    settings |= {"IPYTHONDIR": str(tmp_path), "PYTHONHASHSEED": ""}
    output = subprocess.check_output(
        [sys.executable, *flags, "script.py"], env=os.environ | settings, cwd=tmp_path, timeout=100
    )
    rounds = json.loads(output.splitlines()[-1])
    found, wanted = ([each for one in rounds for each in one[side]] for side in (0, 1))
    asked = readers * 2 + readers[:THROUGH_WORK]
    for (text, may_be_refused), got, plain in zip(asked, found, wanted, strict=True):
        assert got == plain or (may_be_refused and got.startswith("refused")), (
            f"seed {SEED}:\n{text}"
        )
    assert any(each.startswith("refused") for each in found)
