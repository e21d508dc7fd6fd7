"""Relax 20 conformations of each ligand, and then keep its lowest energy. Needs RDKit.

The third ligand is no molecule, so its jobs are parked and it gets no energy.
"""

from rdkit.Chem import AllChem

import shardline

LIGANDS = ["CC(=O)Oc1ccccc1C(=O)O", "CC(C)Cc1ccc(cc1)C(C)C(=O)O", "C1CC", "CCN(CC)CCO"]


def energy(smiles: str, seed: int) -> float:
    molecule = AllChem.AddHs(AllChem.MolFromSmiles(smiles))
    AllChem.EmbedMolecule(molecule, randomSeed=seed)
    return float(AllChem.MMFFOptimizeMoleculeConfs(molecule)[0][1])


def relax(job: shardline.WorkJob) -> None:
    job.out("energy", job.tuple[1], energy(*job.tuple[1:]))


if __name__ == "__main__":
    space = shardline.connect()
    for smiles in LIGANDS:
        jobs = [("relax", smiles, seed) for seed in range(20)]
        space.group(jobs, then=("reduce", smiles), allow_parked=True)
    space.work(relax, "relax", str, int, processes=4, tries=1, until_done=True, allow_parked=True)
    for job in space.jobs("reduce", str, until_done=True):
        with job:
            for _, *lowest in space.top("energy", job.tuple[1], float, limit=1, lowest=True):
                job.out("lowest", *lowest)
