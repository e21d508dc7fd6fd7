"""A screen in three stages, which is steered while it runs, with no polling.

    python funnel.py    # on a fresh space; needs `pip install rdkit pyarrow`

4,999 NCI compounds are prepared, filtered by a cheap score, and ranked by a dearer one that stands
in for docking. After a pilot, the promising candidates move up and an urgent batch goes first.
The top ten is shown whenever it changes.
"""

import asyncio
import contextlib
import sys
from functools import partial
from pathlib import Path

from rdkit import Chem, DataStructs, RDConfig, RDLogger
from rdkit.Chem import rdFingerprintGenerator

import shardline
from shardline import aio, where

COMPOUNDS = Path(RDConfig.RDDataDir, "NCI", "first_5K.smi")
QUERY = Chem.MolFromSmiles("CC(=O)Oc1ccccc1C(=O)O")  # aspirin
# Each child makes the fingerprint generator of its stage in `setup`.
CHEAP = partial(rdFingerprintGenerator.GetMorganGenerator, radius=2)
DEAR = rdFingerprintGenerator.GetAtomPairGenerator
WORTH_DOCKING, PROMISING = 0.2, 0.3
PILOT = 50
URGENT = [  # they skip the filter, so their cheap score is made up
    (900_001, "CC(=O)Oc1ccccc1C(=O)OC", 1.0),
    (900_002, "CC(=O)Oc1ccc(F)cc1C(=O)O", 1.0),
]

MOLECULE = ("molecule", str, int)  # SMILES, NCI number
PREPARED = ("prepared", int, str)
CANDIDATE = ("candidate", int, str, float)  # with its cheap score
RESULT = ("result", int, str, float)
CUTOFF = ("cutoff", float)  # the score that a result needs to enter the top ten
HITS = ("hits", int)  # how many results have reached the cutoff


def similarity(smiles: str, method: rdFingerprintGenerator.FingerprintGenerator64) -> float:
    fingerprints = map(method.GetFingerprint, (Chem.MolFromSmiles(smiles), QUERY))
    return DataStructs.TanimotoSimilarity(*fingerprints)


def prepare(job: shardline.WorkJob) -> None:
    _, smiles, number = job.tuple
    if molecule := Chem.MolFromSmiles(smiles):
        job.out("prepared", number, Chem.MolToSmiles(molecule))


def sift(job: shardline.WorkJob) -> None:
    _, number, smiles = job.tuple
    cheap = similarity(smiles, job.state)
    if cheap >= WORTH_DOCKING:
        job.out("candidate", number, smiles, cheap)


def dock(job: shardline.WorkJob) -> None:
    _, number, smiles, _ = job.tuple
    _, cutoff = job.reads[0]
    score = similarity(smiles, job.state)
    job.out("result", number, smiles, score)
    if score >= cutoff:
        job.update(shardline.add(HITS, 1, 1, initial=("hits", 0)))


async def show_top_ten(space: aio.Space) -> None:
    """Sleep in a read until a worker reports a hit, and raise the bar for the next one."""
    hits = 0
    while True:
        _, hits = await space.read("hits", where(int, gt=hits))
        best = await space.top(*RESULT, limit=10)
        print("top ten:", *(number for _, number, _, _ in best), file=sys.stderr)
        if len(best) == 10:
            await space.update(shardline.set(CUTOFF, ("cutoff", best[-1][3])))


async def dock_and_steer(space: aio.Space) -> None:
    options = {"reads": [CUTOFF], "ahead": 0, "until_done": True, "after": [MOLECULE, PREPARED]}
    with contextlib.suppress(shardline.Unfinished):  # The pilot leaves most candidates.
        await space.work(dock, *CANDIDATE, setup=DEAR, limit=PILOT, progress=False, **options)

    await space.wait(*PREPARED, after=MOLECULE)
    await space.move("candidate", int, str, where(float, ge=PROMISING), priority=5)
    await space.load(URGENT, "candidate", priority=9)
    await space.work(dock, *CANDIDATE, setup=DEAR, progress=False, **options)


async def main() -> None:
    async with await aio.connect() as space:
        await space.update(shardline.set(CUTOFF, ("cutoff", 0.0)))
        await space.load(COMPOUNDS, "molecule", types=[str, int])
        display = asyncio.create_task(show_top_ten(space))
        options = {"processes": 2, "until_done": True, "progress": False}
        await asyncio.gather(
            space.work(prepare, *MOLECULE, **options),
            space.work(sift, *PREPARED, setup=CHEAP, after=MOLECULE, **options),
            dock_and_steer(space),
        )
        display.cancel()

        results = await space.table(*RESULT, names=["kind", "nci", "smiles", "score"])
        for row in results.sort_by([("score", "descending"), ("nci", "ascending")])[
            :10
        ].to_pylist():
            print(f"{row['nci']}\t{row['smiles']}\t{row['score']:.3f}")


if __name__ == "__main__":
    RDLogger.DisableLog("rdApp.*")
    asyncio.run(main())
