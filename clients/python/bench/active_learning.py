"""Times examples/python/active_learning.py, or the same screen in Ray, which this needs installed.

python active_learning.py shardline|ray

The time leaves out the cluster's start. Both print a hash of the docked molecules and their poses.
"""

import hashlib
import os
import runpy
import sys
import time
from pathlib import Path

import local_ray

import shardline.testing

EXAMPLES = Path(__file__).resolve().parents[3] / "examples/python"
sys.path.insert(0, str(EXAMPLES))


def in_ray() -> tuple[float, dict[str, bytes]]:
    ray = local_ray.start(int(os.environ.get("CORES", "4")))
    began = time.perf_counter()
    from chemistry import LIBRARY, SAMPLE, dock, load, predict, score, train

    pose, guess, picks, docked = ray.remote(dock), ray.remote(predict), SAMPLE, {}
    for _ in range(3):
        docked |= zip(picks, ray.get([pose.remote(smiles) for smiles in picks]), strict=True)
        model = ray.put(load(train({smiles: score(found) for smiles, found in docked.items()})))
        rest = [smiles for smiles in LIBRARY if smiles not in docked]
        parts = ray.get([guess.remote(model, rest[i : i + 500]) for i in range(0, len(rest), 500)])
        guesses = zip((each for part in parts for each in part), rest, strict=True)
        picks = [smiles for _, smiles in sorted(guesses, reverse=True)[: len(SAMPLE)]]
    return time.perf_counter() - began, docked


def in_shardline() -> tuple[float, dict[str, bytes]]:
    nodes = int(os.environ.get("NODES", "1"))
    with shardline.testing.cluster(nodes=nodes) as cluster, cluster.connect() as space:
        os.environ["SHARDLINE_ADDR"] = cluster.addresses
        began = time.perf_counter()
        runpy.run_path(str(EXAMPLES / "active_learning.py"), run_name="__main__")
        took, poses = time.perf_counter() - began, space.scan("pose", str, str, float)
        return took, {smiles: space.get(ref) for _, smiles, ref, _ in poses}


took, poses = in_ray() if sys.argv[1] == "ray" else in_shardline()
digest = hashlib.sha256(repr(sorted(poses.items())).encode()).hexdigest()
print(f"{sys.argv[1]}: {took:.1f} s, {len(poses)} poses with the hash {digest[:12]}")
