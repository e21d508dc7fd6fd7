"""Checks the files that the ageing run has drained."""

from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from worker import PARTS, TOTAL


def check(folder: Path, loaded: dict[str, int]) -> None:
    """Raises an error unless each loaded job has each of its results once, and no other has any."""
    seen = {bag: np.zeros(count * PARTS, np.int32) for bag, count in loaded.items()}
    for path in folder.glob("*.parquet"):
        table = pq.read_table(path)
        bags, job, part, value = (table[c].to_numpy() for c in ("bag", "job", "part", "value"))
        if (value != TOTAL + job).any():
            raise AssertionError(f"{path} has a wrong result")
        for bag in set(bags):
            np.add.at(seen[bag], (job * PARTS + part)[bags == bag], 1)
    for bag, counts in seen.items():
        if (counts != 1).any():
            lost, repeated = (counts == 0).sum(), (counts > 1).sum()
            raise AssertionError(f"{bag}: {lost} results are lost, and {repeated} repeated")
