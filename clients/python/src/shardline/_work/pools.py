"""Lets a job start processes that are no forks of it, as `multiprocessing.Pool` may.

Such a process would look for the program's functions by running the script again. It gets the
parcels that the child has got instead, and like any such process does not run `setup`.
"""

from __future__ import annotations

import os
import pickle
import sys
from collections.abc import Callable
from contextlib import suppress
from importlib import import_module
from pathlib import Path
from typing import Any

from ..errors import Invalid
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
        if not (reports := receiver.reports_of_draws):
            folder = import_module("tempfile").gettempdir()
            reports.append(Path(folder, f"shardline-{os.urandom(16).hex()}"))
        data = pickle.dumps((WorkJob._client, parts, reports[0]))
        return exec, (_START, {"path": sys.path, "data": data})


def _report_draws(report: Path) -> None:
    """Look for draws from a copied generator before this process sends anything, or ends."""

    def checked(function: Callable[..., object]) -> Callable[..., object]:
        def call(*arguments: object, **options: object) -> object:
            try:
                receiver.check_generators()
            except Invalid as refusal:
                (draft := report.with_suffix(f".{os.getpid()}")).write_text(str(refusal))
                draft.replace(report)
            return function(*arguments, **options)

        return call

    pickler: Any = import_module("multiprocessing.reduction").ForkingPickler
    util: Any = import_module("multiprocessing.util")
    pickler.dumps = staticmethod(checked(pickler.dumps))
    util._exit_function = checked(util._exit_function)


def receive(data: bytes) -> None:
    WorkJob._client, parts, report = pickle.loads(data)
    _report_draws(report)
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
