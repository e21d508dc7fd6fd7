"""A virtual screen: which of 4,999 NCI compounds are most like a query molecule?

    python screen.py load                # once; running it again adds nothing
    python screen.py work                # as many as you like, on any machines
    python screen.py report > hits.csv   # waits for the campaign to end
    python screen.py alone > check.csv   # the same report from one process, with no cluster

The compounds come with RDKit (`pip install rdkit`), which rejects a few of them.
"""

import csv
import sys
from collections.abc import Iterable
from functools import cache
from pathlib import Path

from rdkit import Chem, DataStructs, RDConfig, RDLogger
from rdkit.Chem import rdFingerprintGenerator

import shardline

COMPOUNDS = Path(RDConfig.RDDataDir, "NCI", "first_5K.smi")
QUERY = "CC(=O)Oc1ccccc1C(=O)O"  # aspirin
RADIUS = 2
HITS = 20

MOLECULE = ("molecule", int, str)  # NCI number, SMILES
PARAMETERS = ("parameters", str, int)  # query, radius
SCORE = ("score", int, str, float)
BEST = ("best", float)


def molecules() -> list[tuple[int, str]]:
    rows = map(str.split, COMPOUNDS.read_text().splitlines())
    return [(int(number), smiles) for smiles, number in rows]


@cache
def fingerprinter(radius: int) -> rdFingerprintGenerator.FingerprintGenerator64:
    return rdFingerprintGenerator.GetMorganGenerator(radius=radius)


def fingerprint(smiles: str, radius: int) -> DataStructs.ExplicitBitVect:
    molecule = Chem.MolFromSmiles(smiles)
    if molecule is None:
        raise ValueError("RDKit cannot read this SMILES")
    return fingerprinter(radius).GetFingerprint(molecule)


def similarity(smiles: str, query: str, radius: int) -> float:
    return DataStructs.TanimotoSimilarity(fingerprint(smiles, radius), fingerprint(query, radius))


def load() -> None:
    with shardline.connect() as space:
        space.out_many((("molecule", *row) for row in molecules()), id="screen-molecules")
        # Workers and the report wait for this tuple, so they may be started first.
        space.out("parameters", QUERY, RADIUS, id="screen-parameters")


def score_molecule(job: shardline.WorkJob) -> None:
    _, number, smiles = job.tuple
    _, query, radius = job.reads[0]
    score = similarity(smiles, query, radius)
    job.out("score", number, smiles, score)
    job.update(shardline.keep_max(BEST, 1, ("best", score), initial=("best", 0.0)))


def work() -> None:
    with shardline.connect() as space:
        space.read(*PARAMETERS)
        space.work(
            score_molecule,
            *MOLECULE,
            reads=[PARAMETERS],
            time_limit=60,
            tries=2,
            lease=2,
            until_done=True,
            allow_parked=True,
        )


def report() -> None:
    with shardline.connect() as space:
        space.read(*PARAMETERS)
        space.wait(*MOLECULE, allow_parked=True)
        scores = [row[1:] for row in space.scan(*SCORE)]
        rejected = [job.tuple[1:] for job in space.parked(*MOLECULE)]
        print_report(scores, space.read(*BEST)[1], rejected)


def alone() -> None:
    scores, rejected = [], []
    for number, smiles in molecules():
        try:
            scores.append((number, smiles, similarity(smiles, QUERY, RADIUS)))
        except ValueError:
            rejected.append((number, smiles))
    print_report(scores, max(score for *_, score in scores), rejected)


def print_report(
    scores: list[tuple[int, str, float]], best: float, rejected: Iterable[tuple[int, str]]
) -> None:
    hits = sorted(scores, key=lambda row: (-row[2], row[0]))[:HITS]
    csv.writer(sys.stdout).writerows([("nci", "smiles", "similarity"), *hits])
    print(f"{len(scores)} scored, best {best}", file=sys.stderr)
    for number, smiles in sorted(rejected):
        print(f"rejected {number}: {smiles}", file=sys.stderr)


if __name__ == "__main__":
    RDLogger.DisableLog("rdApp.*")
    steps = {step.__name__: step for step in (load, work, report, alone)}
    if len(sys.argv) != 2 or sys.argv[1] not in steps:
        sys.exit(__doc__)
    steps[sys.argv[1]]()
