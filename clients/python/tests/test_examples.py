"""The programs in examples/python."""

import os
import re
import runpy
import subprocess
import sys
from contextlib import ExitStack
from itertools import chain, groupby
from types import SimpleNamespace

import pytest

from support import ROOT, eventually

EXAMPLES = ROOT / "examples/python"


@pytest.fixture
def run(shardline_cluster):
    """Run Python against an empty default space, and return what it printed."""
    with shardline_cluster.connect() as space:
        space.empty_space("default")
    environment = {**os.environ, "SHARDLINE_ADDR": shardline_cluster.addresses}
    return lambda *args: subprocess.check_output(
        [sys.executable, *args], env=environment, text=True, timeout=60
    )


def promised_output(code):
    return re.findall(r"# Output: (.*)", code)


@pytest.mark.parametrize("name", ["barrier", "semaphore", "pipeline", "request_reply"])
def test_linda_patterns(run, name):
    path = EXAMPLES / f"{name}.py"
    assert run(path).splitlines() == promised_output(path.read_text())


def test_the_conformations_equal_a_plain_loop(run, shardline_cluster):
    script = EXAMPLES / "conformations.py"
    example = SimpleNamespace(**runpy.run_path(str(script)))
    run(script)
    sound = [smiles for smiles in example.LIGANDS if smiles != "C1CC"]
    expected = [("lowest", s, min(example.energy(s, seed) for seed in range(20))) for s in sound]
    with shardline_cluster.connect() as space:
        assert sorted(space.scan("lowest", str, float)) == sorted(expected)
        assert space.count("relax", str, int).parked == 20


def test_the_screen_equals_a_single_process_run_despite_kills(trio):
    script = EXAMPLES / "screen.py"
    screen = runpy.run_path(str(script))

    def start(step, **pipes):
        environment = {**os.environ, "SHARDLINE_ADDR": trio.addresses}
        process = subprocess.Popen([sys.executable, script, step], env=environment, **pipes)
        stack.enter_context(process)
        stack.callback(process.kill)
        return process

    def await_scores(count):
        eventually(lambda: space.count(*screen["SCORE"]).waiting >= count, max_wait=90)

    with ExitStack() as stack, trio.connect() as space:
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        report, alone = start("report", **pipes), start("alone", **pipes)
        workers = [start("work", stderr=subprocess.DEVNULL) for _ in range(4)]
        assert start("load").wait() == 0
        await_scores(500)
        workers.pop().kill()
        busiest = max(space.status()["shards"], key=lambda shard: shard["load"])["leader"]
        trio.kill(busiest)
        await_scores(1500)
        workers.pop().kill()
        assert space.count(*screen["MOLECULE"]).waiting > 0
        trio.restart(busiest)
        assert start("load").wait() == 0

        assert report.communicate() == alone.communicate()
        assert [process.wait() for process in (report, alone, *workers)] == [0] * 4
        parked = list(space.parked(*screen["MOLECULE"]))
        assert parked
        causes = {job.error.splitlines()[0] for job in parked}
        assert causes == {"ValueError: RDKit cannot read this SMILES"}
        rejected = {job.tuple[1] for job in parked}
        assert sorted(space.scan(*screen["SCORE"])) == sorted(
            ("score", number, smiles, screen["similarity"](smiles, screen["QUERY"], 2))
            for number, smiles in screen["molecules"]()
            if number not in rejected
        )


def test_the_funnel_docks_each_candidate_once_and_in_the_steered_order(space, shardline_cluster):
    script = EXAMPLES / "funnel.py"
    funnel = SimpleNamespace(**runpy.run_path(str(script)))
    settings = {"SHARDLINE_ADDR": shardline_cluster.addresses, "SHARDLINE_SPACE": space.name}
    ran = subprocess.run(
        [sys.executable, script], env=os.environ | settings, capture_output=True, text=True
    )
    assert ran.returncode == 0, ran.stderr

    priority, expected, rough, dear = {}, [], funnel.CHEAP(), funnel.DEAR()
    for smiles, number in map(str.split, funnel.COMPOUNDS.read_text().splitlines()):
        molecule = funnel.Chem.MolFromSmiles(smiles)
        prepared = molecule and funnel.Chem.MolToSmiles(molecule)
        cheap = funnel.similarity(prepared, rough) if prepared else 0
        if cheap >= funnel.WORTH_DOCKING:
            priority[int(number)] = 5 if cheap >= funnel.PROMISING else 0
            expected.append((int(number), prepared, funnel.similarity(prepared, dear)))
    for number, smiles, _ in funnel.URGENT:
        priority[number] = 9
        expected.append((number, smiles, funnel.similarity(smiles, dear)))

    results = [result[1:] for result in space.scan(*funnel.RESULT)]
    assert sorted(results) == sorted(expected)
    steered = (priority[number] for number, _, _ in results[funnel.PILOT :])
    assert [level for level, _ in groupby(steered)] == [9, 5, 0]
    best = sorted(expected, key=lambda row: (-row[2], row[0]))[:10]
    assert ran.stdout.splitlines() == [f"{n}\t{smiles}\t{score:.3f}" for n, smiles, score in best]
    shown = [line for line in ran.stderr.splitlines() if line.startswith("top ten:")]
    assert "900001" not in shown[0]
    assert "900001" in shown[-1]


WITH_KILLS = """
import os, pathlib, runpy, sys, chemistry

def killed_once(function):
    mark = pathlib.Path(sys.argv[1], f"killed in {function.__name__}")
    def run(*args):
        if not mark.exists():
            mark.touch()
            os.kill(os.getpid(), 9)
        return function(*args)
    return run

# A job has put its pose by the time that it calls score.
chemistry.score, chemistry.predict = killed_once(chemistry.score), killed_once(chemistry.predict)
runpy.run_path("active_learning.py", run_name="__main__")
"""


def test_active_learning_is_exact_despite_kills(trio, monkeypatch, tmp_path):
    script = EXAMPLES / "active_learning.py"
    assert len(list(filter(None, script.read_text().split('"""')[2].splitlines()))) <= 16
    settings = {
        "MOLECULES": 10_500,
        "CORES": 2,
        "SHARDLINE_ADDR": trio.addresses,
        "SHARDLINE_CACHE": tmp_path,
    }
    for name, value in settings.items():
        monkeypatch.setenv(name, str(value))
    chemistry = SimpleNamespace(**runpy.run_path(str(EXAMPLES / "chemistry.py")))

    def run_alone():
        picks, poses = chemistry.SAMPLE, {}
        for _ in range(3):
            poses |= {smiles: chemistry.dock(smiles) for smiles in picks}
            scores = {smiles: chemistry.score(pose) for smiles, pose in poses.items()}
            model = chemistry.load(chemistry.train(scores))
            rest = [smiles for smiles in chemistry.LIBRARY if smiles not in poses]
            parts = (chemistry.predict(model, rest[i : i + 100]) for i in range(0, len(rest), 100))
            best = sorted(zip(chain(*parts), rest, strict=True), reverse=True)[:10_000]
            picks = [smiles for _, smiles in best[: len(picks)]]
        return poses, best

    poses = "pose", str, str, float
    with trio.connect() as space, ExitStack() as stack:
        command = [sys.executable, "-c", WITH_KILLS, tmp_path]
        screen = stack.enter_context(subprocess.Popen(command, cwd=EXAMPLES))
        stack.callback(screen.kill)
        space.read(*poses, timeout=60)
        trio.kill(trio.nodes[0])
        space.read("best1", str, float, timeout=120)
        trio.restart(trio.nodes[0])
        expected_poses, expected_best = run_alone()
        assert screen.wait() == 0
        assert len(list(tmp_path.glob("killed in *"))) == 2

        stored = [(smiles, space.get(ref)) for _, smiles, ref, _ in space.scan(*poses)]
        assert sorted(stored) == sorted(expected_poses.items())
        assert len(list(space.values())) == len(stored) + 3, "only the models come on top"
        best = space.top("best3", str, float, limit=10_000)
        assert sorted((t[:0:-1] for t in best), reverse=True) == expected_best


def test_every_shell_script_stops_when_a_member_of_a_pipeline_fails():
    files = chain(*map(ROOT.glob, ["docs/**/*.md", "examples/**/*.sh", "deploy/*/*.s*"]))
    starts = r"^#!.*sh\n(?:#.*\n|\n)*(.*)"
    first_lines = {
        (file.name, line) for file in files for line in re.findall(starts, file.read_text(), re.M)
    }
    assert {line for _, line in first_lines} == {"set -euo pipefail"}, first_lines
