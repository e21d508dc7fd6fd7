"""What a failed try records, and which errors are not the job's fault."""

from __future__ import annotations

import socket

from . import _wire
from .errors import DiskFull, OutcomeUnknown, Overloaded, Unavailable

# The cluster's own troubles, which must not park a good job.
TROUBLES = (DiskFull, OutcomeUnknown, Overloaded, Unavailable)
_CAUSE_BYTES = 1000


def describe(error: BaseException, skipped_frames: int = 0) -> str:
    """Return the error, the host, and as much of the traceback's end as a try can keep."""
    import traceback

    frames = error.__traceback__
    for _ in range(skipped_frames):
        frames = frames and frames.tb_next
    lines = traceback.format_exception(type(error), error, frames)
    cause = traceback.format_exception_only(type(error), error)
    try:
        summary = f"{type(error).__name__}: {error}"
    except Exception:
        summary = cause[-1].strip()
    heading = with_host(summary)
    trace = "".join(lines[: -len(cause)] if lines[-len(cause) :] == cause else lines).rstrip()
    room = _wire.MAX_ERROR_BYTES - len(heading.encode()) - 1
    ending = trace.encode(errors="replace")[-room:].decode(errors="ignore")
    return f"{heading}\n{ending}".rstrip()


def with_host(cause: str) -> str:
    return clip(f"{clip(cause, _CAUSE_BYTES)}\non host {socket.gethostname()}")


def clip(reason: object, size: int = _wire.MAX_ERROR_BYTES) -> str:
    return str(reason).encode(errors="replace")[:size].decode(errors="ignore")
