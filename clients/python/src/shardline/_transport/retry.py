"""What a loop does when one of its own requests fails.

Go's loops do the same, since both are held to testdata/vectors/loop_errors.json. Any error that is
not listed here ends the loop, and so do those about a job if the request was about none.
"""

from __future__ import annotations

import math
import time
from collections.abc import Callable

from .._log import warn
from ..errors import (
    ClaimLost,
    Closed,
    DiskFull,
    Invalid,
    NoSpace,
    NoValue,
    OutcomeUnknown,
    Overflow,
    Overloaded,
    ScanLost,
    ShardlineError,
    Timeout,
    TooLarge,
    Unauthorized,
    Unavailable,
    WrongTag,
)
from .call import Call, Steps, T

# The cluster's own troubles, which cost a job no try and end no worker.
TROUBLES = (DiskFull, OutcomeUnknown, Overloaded, ScanLost, Unavailable)
# Repeating is safe even if the request has run: a claim ends only once, and one that nobody has
# runs out.
WAITS = (*TROUBLES, Timeout, WrongTag)
DROPS_JOB = (ClaimLost, NoSpace)
FAILS_JOB = (Invalid, NoValue, Overflow, TooLarge)

_FIRST_PAUSE, LONGEST_PAUSE = 0.05, 1.0


class Doubt:
    """Remembers that an attempt may have run, for callers to whom a later refusal is no proof."""

    unknown: OutcomeUnknown | None = None

    def explain(self, error: ShardlineError) -> ShardlineError:
        """Return what to report of a finish, which may itself have ended the claim that is gone."""
        return self.unknown if self.unknown and isinstance(error, ClaimLost) else error


def insist(
    attempt: Callable[[], Steps[T]], deadline: float = math.inf, doubt: Doubt | None = None
) -> Steps[T]:
    """Repeat steps for as long as their errors will pass. Raise Timeout at the deadline."""
    pause, doubt = _FIRST_PAUSE, doubt or Doubt()
    while True:
        try:
            return (yield from attempt())
        except WAITS as error:
            if isinstance(error, OutcomeUnknown):
                doubt.unknown = error
            elif isinstance(error, WrongTag) and pause == _FIRST_PAUSE:
                warn(f"waiting to claim jobs: {error}")
            if time.monotonic() >= deadline:
                raise Timeout(f"timed out: {error}") from error
        except (Closed, Unauthorized):
            if doubt.unknown is not None:  # a refusal would promise that nothing changed
                raise doubt.unknown from None
            raise
        yield max(0.0, min(pause, deadline - time.monotonic()))
        pause = min(2 * pause, LONGEST_PAUSE)


def insist_on(new_call: Callable[[], Call[T]], doubt: Doubt | None = None) -> Steps[T]:
    """Insist on one request."""

    def attempt() -> Steps[T]:
        result: T = yield new_call()
        return result

    return insist(attempt, doubt=doubt)
