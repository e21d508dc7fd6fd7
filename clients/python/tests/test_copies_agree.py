"""A function gives the same result plainly and through `work`, `submit`, `map` and `eval`."""

import json
from textwrap import dedent

import pytest

from copied_programs import HELPER, REFUSED, SAME

# The plain call comes last, since it may change the program, which the second round must then see.
EVERY_WAY = """
def called(n):
    if prepare:
        prepare()
    return repr((edition(), EDITED, compute(n)))

def every_way(executor):
    space.out("job", 3)
    job = lambda job: job.out("work", repr((edition(), EDITED, compute(job.tuple[1]))))
    space.work(job, "job", int, setup=prepare, tries=1, until_done=True)
    found = {"work": space.take("work", str)[1]}
    try:
        found["submit"] = executor.submit(called, 3).result()
    except shardline.Invalid as refusal:
        found["refusal"] = str(refusal)
    else:
        found["argument"] = executor.submit(lambda function: function(3), called).result()
        found["map"], found["map again"] = executor.map(called, [3, 3])
        space.eval("eval", lambda: called(3))
        found["eval"] = space.take("eval", str, timeout=60)[1]
    return found | {"plain": called(3)}

import json
prepare = globals().get("setup")
with space.executor(processes=1) as executor:
    edition, EDITED = lambda: "first", False
    print(json.dumps(every_way(executor)))
    edition.__code__, EDITED = (lambda: "second").__code__, True
    print(json.dumps(every_way(executor)))
"""
ONLY_FOR_WORK = {"a mapped file": 'mode="r"', "a manager": "use the space"}
TWICE = """
with space.executor(processes=1) as executor:
    for future in executor.submit(compute, 3), executor.submit(lambda f: f(3), compute):
        print(repr(future.exception()))
    assert executor.submit(abs, -1).result() == 1
"""


@pytest.fixture
def run_with(run, tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    monkeypatch.setenv("SHARDLINE_CACHE", str(tmp_path / "cache"))
    (tmp_path / "helper.py").write_text(HELPER)

    def run_with(code, calls):
        before, _, after = dedent(code).partition("# WORK")
        lines = run(before + calls + after).splitlines()
        assert len(lines) == 2
        return lines

    return run_with


@pytest.mark.parametrize("name", SAME)
def test_every_way_gives_the_program_s_own_result(run_with, name):
    for found in map(json.loads, run_with(SAME[name], EVERY_WAY)):
        if name in ONLY_FOR_WORK:
            assert ONLY_FOR_WORK[name] in found.pop("refusal")
        assert found == dict.fromkeys(found, found["plain"])


# Unlike a job, a call gets a seed that follows from the program's.
@pytest.mark.parametrize("name", [name for name in REFUSED if "has seeded" not in REFUSED[name][0]])
def test_a_call_is_refused_where_a_job_is(run_with, name):
    words, code = REFUSED[name]
    kind = "Crashed" if name == "an object that cannot be rebuilt" else "Invalid"
    for refusal in run_with(code, TWICE):
        assert refusal.startswith(kind)
        assert words in refusal.replace("\\'", "'")
        assert "setup=" not in refusal
