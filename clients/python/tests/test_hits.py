"""The best results open in a chemist's tools, and a cap says when they may not be the best."""

import gzip
import subprocess

import pytest
from rdkit import Chem
from rdkit.Chem import AllChem

from shardline import where

RESULT = "result", int, float
POSE = '("pose", ?string, ?string, ?float)'
SMILES = "CCO", "c1ccccc1Cl", "CC(=O)N[C@@H](C)C(=O)O"


@pytest.fixture
def export(program, space, shardline_cluster, tmp_path):
    def export(*arguments):
        where = "--addr", shardline_cluster.addresses, "--space", space.name
        return subprocess.run(
            [program, "export", *arguments, *where], capture_output=True, text=True, cwd=tmp_path
        )

    return export


def pose_of(smiles):
    molecule = Chem.AddHs(Chem.MolFromSmiles(smiles))
    AllChem.EmbedMolecule(molecule, randomSeed=1)
    return Chem.MolToMolBlock(molecule)


def read(file):
    return list(Chem.ForwardSDMolSupplier(file, removeHs=False))


@pytest.mark.parametrize("name", ["hits.sdf", "hits.sdf.gz"])
@pytest.mark.parametrize("form", ["text", "value", "value with CRLF"])
def test_rdkit_reads_the_best_poses_back_unchanged(space, export, tmp_path, form, name):
    poses = list(map(pose_of, SMILES))
    for i, pose in enumerate(poses):
        stored = f"{pose}>  <score>\nold\n\n>  <vendor>\nACME\n\n$$$$\n"
        stored = stored.replace("\n", "\r\n") if "CRLF" in form else stored
        space.out(
            "pose", f">ID {i}", stored if form == "text" else space.put(stored.encode()), -1.5 * i
        )
    done = export(POSE, "--top", "2", "--lowest", "--names", "kind,id,pose,score", "-o", name)
    assert done.returncode == 0, done.stderr
    with (gzip.open if name.endswith(".gz") else open)(tmp_path / name, "rb") as file:
        hits = read(file)
    assert list(map(Chem.MolToMolBlock, hits)) == [poses[2], poses[1]]
    assert [hit.GetPropsAsDict() for hit in hits] == [
        {"vendor": "ACME", "kind": "pose", "id": f">ID {i}", "score": -1.5 * i} for i in (2, 1)
    ]


def test_each_pose_of_a_tuple_gets_its_fields(space, export, tmp_path):
    space.out("pose", "", "$$$$\n".join(map(pose_of, SMILES)), -7.0)
    assert export(POSE, "-o", "hits.sdf").returncode == 0
    with open(tmp_path / "hits.sdf", "rb") as file:
        assert [(e.GetProp("field_1"), e.GetProp("field_3")) for e in read(file)] == [
            ("", "-7.0")
        ] * 3


@pytest.mark.parametrize(
    "spoil", [str.strip, "\n{}".format, "{0}$$$$\n\n{0}".format], ids=["cut", "added", "between"]
)
def test_blank_lines_before_a_pose_are_put_right(space, export, tmp_path, spoil):
    pose = pose_of(SMILES[2])
    space.out("pose", "", text := spoil(pose), -7.0)
    assert export(POSE, "-o", "hits.sdf").returncode == 0
    with open(tmp_path / "hits.sdf", "rb") as file:
        hits = [hit and Chem.MolToMolBlock(hit) for hit in read(file)]
    assert hits == [pose] * text.count("M  END")


@pytest.mark.parametrize(
    ("fields", "flags", "cause"),
    [
        (("a", "CCO"), (), "has a molfile"),
        (("two\n\nparagraphs", pose_of("C")), (), "blank line"),
        (("a", pose_of("C") + "$$$$\ncut short"), (), "M  END"),
        (("a", "Using seed 7\n" + pose_of("C")), (), "fourth line"),
        (("a", pose_of("C").split("\n", 3)[3].strip()), (), "fourth line"),
        (("a", pose_of("C")), ("--drain",), "without --drain"),
    ],
)
def test_what_an_sd_file_cannot_hold_is_refused(space, export, tmp_path, fields, flags, cause):
    space.out("pose", *fields, 1.0)
    done = export(POSE, "-o", "hits.sdf", *flags)
    assert done.returncode != 0
    assert cause in done.stderr
    assert not (tmp_path / "hits.sdf").exists()
    assert space.count("pose", str, str, float).waiting == 1


@pytest.mark.parametrize("width", ["ordered", "wide"])
@pytest.mark.parametrize("way", ["one by one", "in columns", "before the cap"])
def test_a_cap_says_when_removals_have_left_it_without_the_best(space, export, caplog, width, way):
    scores = [float(n) for n in (*range(50, 100), *range(50))]
    space.set_bag(*RESULT, width=width)
    if way == "before the cap":
        space.out_many([("result", int(score), score) for score in scores])
    space.set_bag(*RESULT, keep=3, confirm=True)
    if way == "in columns":
        for part in scores[:50], scores[50:]:
            space.load([(int(score), score) for score in part], name="result")
    elif way == "one by one":
        for score in scores:
            space.out("result", int(score), score)
    assert [each[2] for each in space.top(*RESULT, limit=3)] == [99, 98, 97]
    assert "surely" not in caplog.text + export('("result", ?int, ?float)', "--top", "3").stderr

    kept = {each[2] for each in space.scan(*RESULT)}
    lost = max(set(scores) - kept)
    for score in kept - {99}:
        space.take("result", int(score), score)
    space.out("result", 0, -1.0)
    note = f"the value {lost}, so only the first 1 of these"
    assert len(space.top(*RESULT, limit=2)) == 2
    assert note in caplog.text
    caplog.clear()
    space.set_bag(*RESULT, keep="all")
    assert space.table(*RESULT, top=2).column(2).to_pylist() == [99, -1]
    assert note in caplog.text


@pytest.mark.parametrize(("word", "sign"), [("gt", ">"), ("ge", ">="), ("lt", "<"), ("le", "<=")])
def test_a_cap_is_silent_about_discards_beyond_the_range(space, export, caplog, word, sign):
    lowest, is_missing = "<" in sign, "=" in sign
    scores = [float(-n if lowest else n) for n in range(10)]
    space.set_bag(*RESULT, keep=5, lowest=lowest)
    space.out_many([("result", 0, score) for score in scores])
    assert len(space.top("result", int, where(float, **{word: scores[4]}), lowest=lowest)) == 5
    assert ("surely" in caplog.text) == is_missing
    done = export(f'("result", ?int, ?float{sign}{scores[4]})', "--top=10", f"--lowest={lowest}")
    assert (done.returncode, "surely" in done.stderr) == (0, is_missing)
