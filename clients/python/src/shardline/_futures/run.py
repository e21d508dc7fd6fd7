"""What a worker's child does with a call."""

from __future__ import annotations

import pickle
import traceback
from typing import Any

import cloudpickle

from .._jobs import blame
from .._values import new_transfer
from .._work.by_value import unsent
from .._work.by_value.objects import whole_molecules
from .._work.job import WorkJob
from . import tuples, unpacking

OPTIONS: dict[str, Any] = {"setup": f"{__name__}:prepare", "tries": 3, "progress": False}
"""Those of `space.work`, for a worker whose function is NAME."""
NAME = f"{__name__}:run"

_PLAIN = type(None), bool, int, float, str, bytes
# The last call's function, as it came and as it was fetched.
_last: tuple[bytes, list[bytes]] = b"", []


def prepare() -> None:
    unsent.refuse = unsent.raise_invalid  # One call's mistake must not stop the worker.


def run(job: WorkJob) -> None:
    _, executor, number, function, arguments = job.tuple
    if executor == tuples.DELETE_VALUES:
        for ref in tuples.refs(arguments):
            new_transfer(job._client, None).delete(ref)
    elif executor == tuples.EVAL:
        call, args, _ = _unpack(function, arguments)
        job.out(*call(*args))
        if tuples.refs(arguments):  # Until this job is finished, another try may need them.
            job.out(tuples.CALL, tuples.DELETE_VALUES, 0, b"", arguments)
    else:
        ending, pickled = _call(function, arguments)
        part = pickled if len(pickled) <= tuples.INLINE_BYTES else job.put(pickled)
        job.out(tuples.outcomes_of(executor), number, ending, tuples.join(part))


def _fetch(joined: bytes) -> list[bytes]:
    return [
        new_transfer(WorkJob._client, None).get(part) if isinstance(part, str) else part
        for part in tuples.split(joined)
    ]


def _unpack(function: bytes, arguments: bytes) -> tuple[Any, tuple[object, ...], dict[str, object]]:
    global _last
    if _last[0] != function:
        _last = b"", []
        _last = function, _fetch(function)
    return unpacking.function(_last[1]), *unpacking.arguments(_fetch(arguments))


def _call(function: bytes, arguments: bytes) -> tuple[int, bytes]:
    call = None
    try:
        call, args, keys = _unpack(function, arguments)
        return tuples.RETURNED, _pickle(call(*args, **keys))
    except BaseException as error:
        if call is None and isinstance(error, blame.TROUBLES):
            raise
        trace = "".join(traceback.format_exception(error))
        try:
            pickled = _pickle(error)
        except Exception:
            pickled = b""
        return tuples.RAISED, pickle.dumps((pickled, trace))


def _pickle(value: object) -> bytes:
    """The program's classes go by their names if they can, so that it gets its own."""
    if type(value) in _PLAIN:
        return pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
    with whole_molecules():
        try:
            return pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
        except (pickle.PicklingError, AttributeError, TypeError):
            pickled: bytes = cloudpickle.dumps(value)
            return pickled
