"""Lets a job start processes that are no forks of it, as `multiprocessing.Pool` may.

Such a process would look for the program's functions by running the script again. It gets the
parcels that the child has got instead, and like any such process does not run `setup`.
"""

from __future__ import annotations

import pickle
import sys
from contextlib import suppress
from typing import Any

from .imports import after_import
from .job import WorkJob
from .sending import importer, receiver

# The process reads this before it has been given the import path.
_START = f"import sys; sys.path[:] = path; from {__name__} import receive; receive(data)"


def serve() -> None:
    after_import("multiprocessing.spawn", _add_parcels)


def _add_parcels(spawn: Any) -> None:
    prepare = spawn.get_preparation_data

    def with_parcels(name: str) -> dict[str, object]:
        data = {k: v for k, v in prepare(name).items() if not k.startswith("init_main")}
        return data | {"shardline": _Parcels()}

    spawn.get_preparation_data = with_parcels


class _Parcels:
    def __reduce__(self) -> tuple[Any, ...]:
        parts = [list(map(bytes, each)) for _, each in receiver.in_use]
        return exec, (_START, {"path": sys.path, "data": pickle.dumps((WorkJob._client, parts))})


def receive(data: bytes) -> None:
    WorkJob._client, parts = pickle.loads(data)
    known, *others = arrivals = list(map(receiver.Arrival, parts))
    importer.begin()
    serve()
    for each in arrivals:
        each.prepare()
    receiver.use(*arrivals)
    # A pool would start a failing process again for ever. What is missing then is a trap.
    with suppress(Exception):
        receiver.apply_settings(known.open())
        for count, each in enumerate(others):
            each.open(*others[:count])
