"""What a failed try records, and which errors are not the job's fault."""

from __future__ import annotations

import signal
from collections.abc import Iterable

from .._transport import wire
from .._transport.reasons import CAUSE_BYTES, clip, with_host
from .._transport.retry import TROUBLES as TROUBLES
from ..errors import Closed, LoopError, ShardlineError

# The statuses with which a signal handler usually exits.
_CLEAN_EXITS = (None, 0, *(128 + number for number in (signal.SIGINT, signal.SIGTERM)))


def is_jobs_error(error: BaseException | None) -> bool:
    """Return whether error is an ordinary exception that the job may have caused."""
    others = Closed, LoopError, *TROUBLES
    return isinstance(error, Exception) and (not isinstance(error, others) or is_doubtful(error))


def is_doubtful(error: BaseException | None) -> bool:
    """Return whether error looks like the cluster's trouble, but may be its caller's doing."""
    return isinstance(error, ShardlineError) and error._doubtful_at is not None


def shows_trouble(error: BaseException | None, nodes: Iterable[str]) -> bool:
    """Return whether error is evidence of trouble. A doubtful one must name one of these nodes."""
    return isinstance(error, TROUBLES) and (
        error._doubtful_at is None or not set(nodes).isdisjoint(error._doubtful_at)
    )


def is_failed_exit(error: BaseException) -> bool:
    return isinstance(error, SystemExit) and error.code not in _CLEAN_EXITS


def is_cancellation(error: BaseException) -> bool:
    """Return whether error may be a shutdown, or a time limit that the job will meet every time."""
    others = Exception, SystemExit, KeyboardInterrupt, GeneratorExit
    return not isinstance(error, others) and not _follows_ctrl_c(error)


def _follows_ctrl_c(error: BaseException | None) -> bool:
    """`asyncio.run` cancels its main task on Ctrl-C, and the others as KeyboardInterrupt passes."""
    runner = getattr(getattr(signal.getsignal(signal.SIGINT), "func", None), "__self__", None)
    if getattr(runner, "_interrupt_count", 0):
        return True
    while error is not None and not isinstance(error, KeyboardInterrupt):
        error = error.__context__
    return error is not None


def describe(error: BaseException, skipped_frames: int = 0, names_host: bool = True) -> str:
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
    heading = with_host(summary) if names_host else clip(summary, CAUSE_BYTES)
    trace = "".join(lines[: -len(cause)] if lines[-len(cause) :] == cause else lines).rstrip()
    room = wire.MAX_ERROR_BYTES - len(heading.encode()) - 1
    ending = trace.encode(errors="replace")[-room:].decode(errors="ignore")
    return f"{heading}\n{ending}".rstrip()
