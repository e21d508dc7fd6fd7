"""A function that is sent to `work` gives the program's own result, or is refused."""

import random
import subprocess
import sys
from pathlib import Path
from textwrap import dedent

import numpy
import pytest
from rdkit import Chem, DataStructs, RDConfig
from rdkit.Chem import AllChem, Descriptors, MolFromSmiles, rdFingerprintGenerator

import shardline
from copied_programs import HELPER, REFUSED
from support import meet

JOB = ("job", int)
WORK = """
space.out("job", 3)
try:
    dock = lambda job: job.out("result", repr(compute(job.tuple[1])))
    space.work(dock, "job", int, setup=globals().get("setup"), tries=1, until_done=True)
except shardline.Invalid as error:
    print(error)
else:
    print(repr(compute(3)))
"""


@pytest.fixture
def compare(run, tmp_path, monkeypatch):
    """Run `compute` in a job, and return the program's own result or the refusal."""
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    (tmp_path / "helper.py").write_text(HELPER)

    def compare(code):
        before, _, after = dedent(code).partition("# WORK")
        return run(before + WORK + after).strip()

    return compare


@pytest.mark.parametrize(("words", "code"), REFUSED.values(), ids=REFUSED)
def test_what_cannot_be_copied_is_refused_at_no_cost(space, compare, words, code):
    refusal = compare(code)
    assert words in refusal
    assert "setup=" in refusal
    assert space.claim(*JOB, timeout=30).failures == 0


@pytest.mark.parametrize("is_from_source", [True, False])
def test_a_change_to_an_installed_package_is_copied_or_refused(
    space, compare, tmp_path, is_from_source
):
    site = tmp_path / "site-packages"
    (site / "lab-1.dist-info").mkdir(parents=True)
    (site / "lab-1.dist-info/RECORD").write_text("lab.py,,\n")
    (site / "lab.py").write_text("BOX, _size = {}, [1]\ndef resize(): _size[0] = 2\n")
    if is_from_source:
        (site / "lab-1.dist-info/direct_url.json").write_text('{"dir_info": {}}')
    outcome = compare(f"""
        import os, sys
        sys.path.append(os.path.abspath("site-packages"))
        import lab
        {"lab.resize()" if is_from_source else "lab.BOX['x'] = 5"}
        compute = lambda n: [vars(lab)[name] for name in ("BOX", "_size")]
    """)
    if is_from_source:
        assert space.take("result", str)[1] == outcome == "[{}, [2]]"
    else:
        assert "'lab.BOX'" in outcome


def test_an_rdkit_screen_equals_a_plain_loop(space):
    def make_fingerprinter():
        return rdFingerprintGenerator.GetMorganGenerator(radius=2)

    def screen(number, smiles, fingerprinter):
        if (molecule := MolFromSmiles(smiles)) is None:
            return []
        prints = map(fingerprinter.GetFingerprint, (molecule, query))
        similarity, energy = DataStructs.TanimotoSimilarity(*prints), 0.0
        if similarity > 0.25 and AllChem.MMFFHasAllMoleculeParams(whole := Chem.AddHs(molecule)):
            AllChem.EmbedMolecule(whole, randomSeed=number)
            ((_, energy),) = AllChem.MMFFOptimizeMoleculeConfs(whole)
        return [("result", number, similarity, Descriptors.MolLogP(molecule), energy)]

    query = MolFromSmiles("CC(=O)Oc1ccccc1C(=O)O")
    lines = Path(RDConfig.RDDataDir, "NCI", "first_5K.smi").read_text().splitlines()[:1500]
    library = [(int(number), smiles) for smiles, number in map(str.split, lines)]
    expected = [result for row in library for result in screen(*row, make_fingerprinter())]
    assert sum(result[-1] != 0 for result in expected) > 20

    space.out_many(("job", *row) for row in library)
    space.work(
        lambda job: job.out_many(screen(*job.tuple[1:], job.state)),
        *("job", int, str),
        setup=make_fingerprinter,
        processes=3,
        until_done=True,
    )
    assert sorted(space.scan("result", int, float, float, float)) == sorted(expected)


def test_children_look_molecules_up_in_a_file_of_their_own(space, tmp_path):
    def weigh(job, library):
        molecule = library[job.tuple[1]]
        job.out("result", job.tuple[1], molecule.GetProp("_Name"), molecule.GetNumAtoms())

    path, count = str(tmp_path / "library.sdf"), 10_000
    blocks = [Chem.MolToMolBlock(MolFromSmiles("C" * (4 + n))) for n in range(17)]
    Path(path).write_text("".join(f"mol{n}{blocks[n % 17]}$$$$\n" for n in range(count)))
    space.out_many(("job", n) for n in range(count))
    shared, options = Chem.SDMolSupplier(path), {"processes": 4, "until_done": True}
    with pytest.raises(shardline.Invalid, match=r"'shared'.*setup="):
        space.work(lambda job: weigh(job, shared), *JOB, **options)
    space.work(
        lambda job: weigh(job, job.state), *JOB, setup=lambda: Chem.SDMolSupplier(path), **options
    )
    expected = [("result", n, f"mol{n}", 4 + n % 17) for n in range(count)]
    assert sorted(space.scan("result", int, str, int)) == expected


def embed():
    molecule = Chem.AddHs(Chem.MolFromSmiles("CCCO"))
    AllChem.EmbedMolecule(molecule)
    return molecule.GetConformer().GetAtomPosition(0).x


def test_children_draw_different_numbers_from_the_global_generators(space, tmp_path):
    def draw(job):
        meet(tmp_path, 3)
        job.out_many(("drawn", each()) for each in ways)

    ways = numpy.random.random, random.random, embed
    space.out_many(("job", n) for n in range(3))
    space.work(draw, *JOB, processes=3, tries=1, until_done=True)
    assert len(set(space.scan("drawn", float))) == 9


NOTEBOOK = """
import sys
from IPython.core.interactiveshell import InteractiveShell
for cell in sys.argv[1:]:
    InteractiveShell.instance().run_cell(cell, store_history=True).raise_error()
"""


def test_a_notebook_s_function_has_its_latest_variables_and_its_text(space, tmp_path, monkeypatch):
    monkeypatch.setenv("IPYTHONDIR", str(tmp_path))
    cells = (
        "import shardline",
        f"space = shardline.connect({space._client.target.addresses}, space={space.name!r})",
        "TOTAL = 1\ndef share(job):\n    job.out('result', TOTAL // job.tuple[1]); display(1)",
        "TOTAL = 10",
        "space.work(share, 'job', int, tries=1, until_done=True, allow_parked=True)",
    )
    space.out_many([("job", 2), ("job", 0)])
    subprocess.run([sys.executable, "-c", NOTEBOOK, *cells], check=True)
    assert list(space.scan("result", shardline.ANY)) == [("result", 5)]
    assert "TOTAL // job.tuple[1]" in next(space.parked(*JOB)).error


def test_tensors_keep_their_memory_their_gradients_and_their_settings(space, compare):
    pytest.importorskip("torch")
    outcome = compare("""
        import numpy, torch
        torch.manual_seed(1)
        torch.backends.cudnn.deterministic = torch.backends.cuda.matmul.allow_tf32 = True
        whole, array, layer = torch.zeros(4), numpy.zeros((2, 2)), torch.nn.Linear(1, 1)
        part, shared = whole[2:], torch.from_numpy(array)
        layer(torch.ones(1)).backward()
        def setup(): torch.nn.Linear(2, 2)
        def compute(n):
            whole[3] = array[1, 0] = n
            flags = torch.backends.cudnn.deterministic, torch.backends.cuda.matmul.allow_tf32
            return part, shared, layer.weight, layer.weight.grad, flags, torch.ones(1)
        torch.set_default_device("meta")
    """)
    assert space.try_take("result", str) == ("result", outcome)
