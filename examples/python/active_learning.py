"""An active-learning screen of 40,000 molecules, in three rounds.

    python active_learning.py    # on a fresh space; needs `pip install rdkit`
    shardline top '("pose", ?string, ?string, ?float)'

Each round docks the most promising molecules and keeps their poses. It then trains a model of
100 MB on all the scores so far, and keeps the 10,000 other molecules that the model likes best.
"""

from chemistry import CORES, LIBRARY, SAMPLE, dock, load, predict, score, train

import shardline


def pose(job: shardline.WorkJob) -> None:
    job.out("pose", job.tuple[1], job.put(mol_file := dock(job.tuple[1])), score(mol_file))


def guess(jobs: shardline.WorkBatch) -> None:
    jobs.out_columns(bag, jobs.column(1), predict(jobs.state, jobs.column(1)))


space, picks = shardline.connect(), SAMPLE
loop, batches = {"processes": CORES, "until_done": True}, {"batch": 500, "batch_wait": 0}
for bag in "best1", "best2", "best3":
    space.out_many(("ligand", smiles) for smiles in picks)
    space.work(pose, "ligand", str, **loop)
    model = space.put(train(docked := {t[1]: t[3] for t in space.scan("pose", str, str, float)}))
    space.set_bag(bag, str, float, keep=10_000)
    space.out_many(("molecule", smiles) for smiles in LIBRARY if smiles not in docked)
    space.work(guess, "molecule", str, setup=lambda m=model: load(space.get(m)), **batches, **loop)
    picks = [smiles for _, smiles, _ in space.top(bag, str, float, limit=len(SAMPLE))]
