"""The science of active_learning.py, which knows nothing of Shardline."""

import os
import pickle
from itertools import islice, product

import numpy as np
from rdkit import Chem
from rdkit.Chem import rdDistGeom, rdFingerprintGenerator, rdMolAlign

GROUPS = "C CC CCC C(C)C F Cl Br O OC OCC N NC N(C)C C#N C(F)(F)F SC C=O C(N)=O C(=O)O CO"
AMIDES = (
    f"c1({a})cc({b})ccc1C(=O)N{linker}c1{atom}cc({c})cc1"
    for (linker, atom), a, b, c in product(
        [("", "c"), ("", "n"), ("C", "c"), ("C", "n"), ("CC", "c")], *[GROUPS.split()] * 3
    )
)
LIBRARY = list(islice(AMIDES, int(os.environ.get("MOLECULES", "40000"))))
SAMPLE = LIBRARY[::79]
"""What the first round docks. Each later round docks as many."""
CORES = int(os.environ.get("CORES", "4"))

BITS, NEURONS = 2048, 12_288  # 100 MB of weights
Model = tuple[np.ndarray, np.ndarray]


def embed(smiles: str) -> Chem.Mol:
    molecule = Chem.AddHs(Chem.MolFromSmiles(smiles))
    rdDistGeom.EmbedMolecule(molecule, randomSeed=1)
    return molecule


KNOWN_BINDER = embed("COc1ccc(C(=O)Nc2c(Cl)cncc2Cl)cc1OC")


def dock(smiles: str) -> bytes:
    """Return a pose. Laying the molecule over a known binder stands in for docking."""
    molecule = embed(smiles)
    overlay = rdMolAlign.GetCrippenO3A(molecule, KNOWN_BINDER)
    overlay.Align()
    molecule.SetProp("_Name", repr(overlay.Score()))
    return Chem.MolToMolBlock(molecule).encode()


def score(pose: bytes) -> float:
    return float(pose.partition(b"\n")[0])


def features(layer: np.ndarray, smiles: list[str]) -> np.ndarray:
    fingerprint = rdFingerprintGenerator.GetMorganGenerator(radius=2, fpSize=BITS).GetFingerprint
    bits = (list(fingerprint(Chem.MolFromSmiles(each)).GetOnBits()) for each in smiles)
    return np.array([layer[on].sum(axis=0).clip(0) for on in bits])


def train(scores: dict[str, float]) -> bytes:
    """Fit a ridge regression on top of a wide random layer, and return that model pickled."""
    smiles, values = zip(*sorted(scores.items()), strict=True)
    layer = np.random.default_rng(0).random((BITS, NEURONS), np.float32) - 0.5
    known = features(layer, list(smiles)).astype(float)
    dual = np.linalg.solve(known @ known.T + 1000 * np.eye(len(known)), values)
    return pickle.dumps((layer, (known.T @ dual).astype(np.float32)), pickle.HIGHEST_PROTOCOL)


load = pickle.loads


def predict(model: Model, smiles: list[str]) -> list[float]:
    layer, weights = model
    return (features(layer, smiles) * weights).sum(axis=1, dtype=float).tolist()
