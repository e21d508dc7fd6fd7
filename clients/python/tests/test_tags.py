"""A bag can keep its jobs from workers with other code, and a save from being resumed by them."""

import json
import subprocess
import sys

import pytest

import shardline

JOB = "job", int
SCRIPT = """
import shardline, scoring, sys
space = shardline.connect(sys.argv[1], space=sys.argv[2])
space.out("job", 1)
space.work(lambda job: job.out("score", scoring.score()), "job", int, limit=1, record=True)
"""


@pytest.fixture
def command(program, space, shardline_cluster):
    def command(*arguments):
        where = "--addr", shardline_cluster.addresses, "--space", space.name
        return subprocess.run([program, *arguments, *where], capture_output=True, text=True)

    return command


def test_a_bag_gives_jobs_only_to_its_required_tag(space):
    space.out_many([("job", 1), ("job", 2)])
    assert space.set_bag(*JOB, require_tag="v2").require_tag == "v2"
    for tag in None, "v1":
        with pytest.raises(shardline.WrongTag, match='requires the tag "v2"'):
            space.claim(*JOB, tag=tag, id="mine" if tag is None else None)
    held = space.claim(*JOB, tag="v2")
    assert [each.tag for each in space.held(*JOB)] == ["v2"]
    assert space.set_bag(*JOB, require_tag="").require_tag is None
    with pytest.raises(shardline.WrongTag):  # The refusal is that name's answer for good.
        space.claim(*JOB, id="mine")
    assert {held.tuple, space.claim(*JOB, id="next").tuple} == {("job", 1), ("job", 2)}


@pytest.mark.parametrize("tag", ["two words", "-v", "x" * 65, 2])
def test_a_malformed_tag_is_refused(space, tag):
    with pytest.raises(shardline.Invalid, match="tag"):
        space.set_bag(*JOB, require_tag=tag)
    with pytest.raises(shardline.Invalid, match="tag"):
        space.try_claim(*JOB, tag=tag, timeout=5) or space.claim(*JOB, tag=tag, timeout=5)


def test_work_tags_a_function_by_its_modules_and_not_their_folder(
    space, shardline_cluster, tmp_path
):
    for folder, weight in ("first", 1), ("moved", 1), ("edited", 2):
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "script.py").write_text(SCRIPT)
        (tmp_path / folder / "scoring.py").write_text(f"W = {weight}\ndef score(): return W")
        script = [sys.executable, "script.py", shardline_cluster.addresses, space.name]
        subprocess.run(script, cwd=tmp_path / folder, check=True)
    first, moved, edited = space.history(*JOB)
    assert first.tag == moved.tag != edited.tag
    assert first.tag.startswith("code-")
    assert " " not in first.host


@pytest.mark.parametrize(("choice", "state"), [((), b"half"), (("--afresh",), b"none")])
def test_a_save_of_another_tag_waits_for_the_user_s_choice(space, command, choice, state):
    space.out("job", 1)
    old = space.claim(*JOB, tag="v1")
    old.save(b"half", wait=True)
    old.release()

    def report(job):
        job.out("state", job.saved or b"none")

    with pytest.raises(shardline.Parked):
        space.work(report, *JOB, tag="v2", until_done=True)
    assert space.count("state", bytes).waiting == 0
    assert 'saved with the tag "v1"' in command("parked", "list", '("job", ?int)').stdout
    assert command("parked", "requeue", '("job", ?int)', *choice).returncode == 0
    space.work(report, *JOB, tag="v2", until_done=True)
    assert space.take("state", bytes) == ("state", state)


def test_a_claim_of_another_tag_can_neither_read_nor_replace_a_save(space):
    space.out("job", 1)
    old = space.claim(*JOB, tag="v1")
    old.save(b"half", wait=True)
    old.release()
    new = space.claim(*JOB, tag="v2")
    assert [(each.tag, each.save_tag) for each in space.held(*JOB)] == [("v2", "v1")]
    with pytest.raises(shardline.Invalid, match="saved with"):
        _ = new.saved
    with pytest.raises(shardline.Invalid, match="saved with"):
        new.save(b"other", wait=True)
    new.release()
    assert space.claim(*JOB, tag="v1").saved == b"half"


def test_an_edit_without_a_chosen_tag_resumes(space):
    space.out("job", 1)
    old = space.claim(*JOB, tag="code-12345678")
    old.save(b"half", wait=True)
    old.release()
    space.work(lambda job: job.out("state", job.saved), *JOB, until_done=True)
    assert space.take("state", bytes) == ("state", b"half")


def test_status_says_why_workers_die_in_setup(space, command):
    space.out("job", 1)

    def setup():
        import a_missing_package  # noqa: F401

    with pytest.raises(shardline.WorkerFailing):
        space.work(lambda job: None, *JOB, setup=setup)
    advice = json.loads(command("status", "--json").stdout)["advice"]
    assert any("No module named 'a_missing_package'" in each for each in advice), advice


WORK = "\nspace.out('job', 1); space.work(score, 'job', int, limit=1, record=True)"
# Each has its files, in which K is 1 and then 2.
EDITS = {
    "an imported constant": {
        "lab.py": "CUTOFF = K",
        "main": "from lab import CUTOFF\nscore = lambda job: job.out('score', CUTOFF)",
    },
    "a local variable": {
        "main": "def make(n=K):\n    return lambda job: job.out('score', n)\nscore = make()"
    },
    "a constant from a file": {
        "cutoff": "K",
        "main": "CUTOFF = open('cutoff').read()\nscore = lambda job: job.out('score', CUTOFF)",
    },
    "a named function's helper": {
        "energy.py": "def of(): return K",
        "lab.py": "import energy\ndef score(job): job.out('score', energy.of())",
        "main": "score = 'lab:score'",
    },
    "a file that changes after its import": {
        "lab.py": "def score(job): job.out('score', K)",
        "main": "from lab import score\n"
        "print(\"def score(job): job.out('score', 2)\", end='', file=open('lab.py', 'w'))",
    },
}


@pytest.mark.parametrize("edit", EDITS)
def test_the_tag_changes_with_the_results(space, run, tmp_path, monkeypatch, edit):
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    for number in "112":
        files = {name: text.replace("K", number) for name, text in EDITS[edit].items()}
        for name, text in files.items():
            (tmp_path / name).write_text(text)
        run(files["main"] + WORK)
    first, again, edited = space.history(*JOB)
    assert first.tag == again.tag != edited.tag
