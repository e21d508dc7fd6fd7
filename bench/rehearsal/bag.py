"""Reads the jobs that are left. Making a Python tuple of each of 90 million would take minutes."""

from __future__ import annotations

import multiprocessing
import subprocess
from collections.abc import Iterator

import campaign
import numpy as np
from numpy.typing import NDArray

from shardline.testing import find_program

_CHUNK_BYTES = 1 << 18
_MOLECULES = np.array([smiles.encode() for smiles in campaign.MOLECULES], object)

Chunk = tuple[NDArray[np.int64], list[int]]


def read(flags: list[str]) -> Iterator[Chunk]:
    """Yield the waiting jobs' numbers a chunk at a time, with those whose fields are wrong."""
    command = [find_program(), "export", '("job", ?int, ?string, ?int)', *flags]
    with (
        multiprocessing.get_context("fork").Pool() as pool,
        subprocess.Popen(command, stdout=subprocess.PIPE) as export,
    ):
        rows = export.stdout
        assert rows is not None
        yield from pool.imap(_parse, iter(lambda: rows.read(_CHUNK_BYTES) + rows.readline(), b""))
    if export.returncode:
        raise subprocess.CalledProcessError(export.returncode, command)


def _parse(rows: bytes) -> Chunk:
    cells = rows.replace(b"\n", b",").split(b",")
    jobs = np.fromiter(map(int, cells[1::4]), np.int64)
    found, right = cells[2::4], _MOLECULES[jobs % len(_MOLECULES)].tolist()
    wrong = jobs[
        np.fromiter(map(int, cells[3::4]), np.int64) != jobs % campaign.PARAMETERS
    ].tolist()
    if found != right:
        wrong += [job for job, a, b in zip(jobs.tolist(), found, right, strict=True) if a != b]
    return jobs, wrong
