"""A hundred short programs of chemistry and machine learning agree with a plain loop.

A language model wrote them from the manual alone, without seeing how functions are sent.
The promise is that none is wrong, hangs or parks a job, and that at most five are refused.

In everyday_programs.txt, each begins with `#### name: how function items`. One whose `how` is
`own` makes its own calls, and sets `got` and `want`. `#--- path` begins one of several files.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

# What each refusal names.
REFUSED = {"global_generator": "'mfpgen'"}

OPENING = """\
import shardline
space = shardline.connect()
SMILES = ["CCO", "CC(=O)Oc1ccccc1C(=O)O", "CC(=O)Nc1ccc(O)cc1", "CN1CCC[C@H]1c1cccnc1"]
"""
CALLS = {
    "work": """
def handle(job):
    job.out("result", job.tuple[1], repr({function}(job.tuple[2])))
space.out_many(("job", n, item) for n, item in enumerate({items}))
space.work(handle, "job", int, type(({items})[0]), setup={setup}, tries=1, until_done=True)
got = [text for _, _, text in sorted(space.scan("result", int, str))]
""",
    "map": """
with space.executor(processes=1, setup={setup}) as pool:
    got = [repr(result) for result in pool.map({function}, {items})]
""",
    "submit": """
with space.executor(processes=1, setup={setup}) as pool:
    futures = [pool.submit({function}, item) for item in {items}]
    got = [repr(future.result()) for future in futures]
""",
}
PLAIN_LOOP = "want = [repr({function}(item)) for item in {items}]\n"
COMPARISON = "assert want and got == want, f'{got} != {want}'\n"


def sections(marker, text):
    parts = re.split(rf"^{marker} (.*)\n", text, flags=re.MULTILINE)
    return dict(zip(parts[1::2], parts[2::2], strict=True))


def files_of(call, text):
    files = sections("#---", text) or {"main.py": text}
    future, body = re.fullmatch(r"(?s)(from __future__[^\n]*\n|)(.*)", files["main.py"]).groups()
    if call != "own":
        how, function, items = call.split(maxsplit=2)
        setup = "setup" if "def setup" in body else None
        ending = CALLS[how] + ("setup()\n" if setup else "") + PLAIN_LOOP
        body += ending.format(function=function, items=items, setup=setup)
    return files | {"main.py": future + OPENING + body + COMPARISON}


def programs():
    text = Path(__file__).with_name("everyday_programs.txt").read_text()
    for heading, body in sections("####", text).items():
        name, call = heading.split(": ", 1)
        yield pytest.param(name, files_of(call, body), id=name)


@pytest.mark.parametrize(("name", "files"), list(programs()))
def test_a_program_agrees_with_a_plain_loop(
    name, files, tmp_path, shardline_cluster, space, own_cache
):
    for path, text in files.items():
        (tmp_path / path).parent.mkdir(exist_ok=True)
        (tmp_path / path).write_text(text)
    settings = {"SHARDLINE_ADDR": shardline_cluster.addresses, "SHARDLINE_SPACE": space.name}
    ended = subprocess.run(
        [sys.executable, "main.py"],
        cwd=tmp_path,
        env=os.environ | settings,
        capture_output=True,
        text=True,
        timeout=100,
        check=False,
    )
    if name in REFUSED:
        assert re.search(rf"(?m)^shardline\S*Invalid: .*{REFUSED[name]}", ended.stderr)
        assert space.count("job", ..., ...).parked == 0
    else:
        assert ended.returncode == 0, ended.stderr
