"""Runs the manual's examples on real clusters, and checks its flags and links.

docs/internals/testing.md says how to mark a block of code.
"""

import doctest
import os
import re
import shlex
import shutil
import subprocess
import sys
from functools import cache
from pathlib import Path
from typing import NamedTuple

import pytest

import shardline.testing
from support import ROOT

PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").rglob("*.md"))]
FENCE = re.compile(r"^```(\w*)(?: file=(\S+))?\n(.*?)^```$", re.MULTILINE | re.DOTALL)
# A command goes on after a backslash. All else up to the next prompt is its output.
PROMPT = re.compile(r"^\$ ((?:.*\\\n)*.*)\n((?:(?!\$ ).*\n)*)", re.MULTILINE)
# The docking recipe runs the real programs only if RECEPTOR names a real receptor's file.
STAND_INS = [] if "RECEPTOR" in os.environ else [Path(__file__).parent / "stand_ins"]


class Block(NamedTuple):
    language: str
    file: str
    text: str


def blocks(page):
    return [Block(*found) for found in FENCE.findall(page.read_text())]


def name(page):
    return str(page.relative_to(ROOT))


SESSIONS = [page for page in PAGES if any(b.language == "console" for b in blocks(page))]
PROGRAMS = [
    pytest.param(block, id=f"{name(page)}-{number}")
    for page in PAGES
    for number, block in enumerate(blocks(page))
    if block.language in ("python", "go") and not block.file
]


@pytest.fixture
def cluster(program):
    with shardline.testing.cluster() as started:
        yield started


@pytest.fixture
def run(cluster, program, tmp_path):
    """Run a command as a reader would, and return what it printed."""
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/shardline").symlink_to(program.resolve())
    path = tmp_path / "bin", *STAND_INS, Path(sys.executable).parent, os.environ["PATH"]
    settings = os.environ | {
        "PATH": os.pathsep.join(map(str, path)),
        "SHARDLINE_ADDR": cluster.addresses,
        "SHARDLINE_CREDENTIALS": cluster.credentials,
        "SHARDLINE_CACHE": str(tmp_path / "cache"),
    }
    return lambda *command, cwd=tmp_path: subprocess.check_output(
        command, cwd=cwd, env=settings, stdin=subprocess.DEVNULL, text=True
    )


@pytest.mark.parametrize("block", PROGRAMS)
def test_a_program_prints_what_it_says(block, run, tmp_path):
    source = tmp_path / ("main.go" if block.language == "go" else "test_example.py")
    source.write_text(block.text)
    promised = re.findall(r"(?:#|//) Output: (.*)", block.text)
    if block.language == "go":
        assert run("go", "run", source, cwd=ROOT).splitlines() == promised
    elif "def test_" in block.text:
        assert "1 passed" in run(sys.executable, "-m", "pytest", source)
    else:
        assert run(sys.executable, source).splitlines() == promised


@pytest.mark.parametrize(
    ("guide", "old", "new", "result"),
    [
        ("models", "[-0.5, -1.0, -1.5]", "[-0.25, -0.5, -0.75]", "-5.0"),
        ("large-values", "1_000_000", "1_000", "4000"),
        ("stages", "- 3.5)", "- 1.5)", "('lowest', 17, -1.5)"),
        ("python", '("scale", 0.5)', '("scale", 0.25)', "('best', -2.5, 10)"),
    ],
)
def test_a_recipe_runs_again_with_other_inputs(guide, old, new, result, run, tmp_path):
    [text] = [b.text for b in blocks(ROOT / f"docs/guides/{guide}.md") if old in b.text]
    for version in text, text.replace(old, new):
        (tmp_path / "recipe.py").write_text(version)
        printed = run(sys.executable, "recipe.py")
    assert printed.strip() == result


@pytest.mark.parametrize("guide", ["docking", "large-values"])
def test_a_recipe_replaces_its_receptor(guide, run, tmp_path):
    commands = [c for c, _ in PROMPT.findall((ROOT / f"docs/guides/{guide}.md").read_text())]
    storing = [c for c in commands if "value put receptor" in c or r'"(\"receptor' in c]
    for receptor in "old", "new":
        for file in "receptor.pdb", "receptor.pdbqt":
            (tmp_path / file).write_text(receptor)
        run("bash", "-c", "\n".join(storing))
    reference = run("shardline", "rd", '("receptor", ?string)').split('"')[3]
    assert run("shardline", "value", "get", reference) == "new"


@pytest.mark.parametrize("page", SESSIONS, ids=name)
def test_a_pages_commands_print_what_it_shows(page, run, cluster, tmp_path):
    steps = []
    for block in blocks(page):
        if block.file:
            (tmp_path / block.file).write_text(block.text)
        elif block.language == "console":
            steps += PROMPT.findall(block.text.replace("127.0.0.1:7400", cluster.nodes[0]))
    # Each command's exit code goes between two NULs, and stays in $? for the next command.
    script = "exec 2>&1\n" + "".join(
        f"{command}\ncode=$?; printf '\\0%d\\0' $code; (exit $code)\n" for command, _ in steps
    )
    if "-- node " in script and not shutil.which("node"):
        pytest.skip("needs Node.js")
    if "gmx " in script and not (shutil.which("gmx") and sys.platform == "linux"):
        pytest.skip("needs Linux and GROMACS")
    if "http://" in script and cluster.credentials:
        pytest.skip("needs a cluster without credentials")

    printed = run("bash", "-c", script + "true").split("\0")
    assert len(printed) == 2 * len(steps) + 1, printed
    flags = doctest.ELLIPSIS | doctest.NORMALIZE_WHITESPACE
    for n, (command, shown) in enumerate(steps):
        output, code = printed[2 * n : 2 * n + 2]
        assert doctest.OutputChecker().check_output(shown, output, flags), f"$ {command}\n{output}"
        code_is_shown = [later for later, _ in steps[n + 1 : n + 2]] == ["echo $?"]
        assert code == "0" or code_is_shown, f"$ {command}\n{output}"


@cache
def flags_of(program, *words):
    usage = subprocess.check_output([program, *words, "--help"], text=True)
    assert " ".join(["  shardline", *words[:1]]) in usage, f"no such command: {words}"
    return set(re.findall(r"^ +(?:-\w, )?(--[\w-]+)", usage, re.MULTILINE))


def test_the_commands_that_are_not_run_use_real_flags(program):
    texts = (block.text for page in PAGES for block in blocks(page) if block.language == "sh")
    lines = re.findall(r"^shardline (.*)", "".join(texts).replace("\\\n", " "), re.MULTILINE)
    assert lines
    for line in lines:
        words = shlex.split(line.split(" -- ")[0], comments=True)
        command = [word for word in words[:2] if re.fullmatch(r"[a-z][a-z-]*", word)]
        assert {w for w in words if w.startswith("--")} <= flags_of(program, *command), line


def prose(page):
    return FENCE.sub("", page.read_text())


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links(page):
    for path, anchor in re.findall(r"\]\((?!\w+://)([^)#]*)#?([^)]*)\)", prose(page)):
        yield (page.parent / path).resolve() if path else page, anchor


def test_every_link_leads_somewhere():
    broken = [
        f"{name(page)}: {name(target)}#{anchor}"
        for page in [*PAGES, ROOT / "CHANGELOG.md"]
        for target, anchor in links(page)
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]
    assert not broken, "\n".join(broken)


def test_the_journal_links_only_to_files_that_exist():
    """An entry stays as it was written, so a heading that it names may have gone."""
    broken = [
        f"{name(page)}: {target}"
        for page in sorted((ROOT / "journal").rglob("*.md"))
        for target, _ in links(page)
        if not target.exists()
    ]
    assert not broken, "\n".join(broken)


def test_the_readme_links_to_every_page():
    readme, *others = PAGES
    assert set(others) <= {target for target, _ in links(readme)}


def test_pages_lift_their_caps():
    """A cap that is left in place would discard the results of the reader's next page."""
    for page in SESSIONS:
        last = dict(re.findall(r"\$ shardline bag set ('.*') .*--keep (\w+)", page.read_text()))
        assert set(last.values()) <= {"all"}, name(page)
