"""One request, as the caller and the engine share it."""

from __future__ import annotations

import copy
import math
from collections.abc import Callable, Generator
from typing import Any, Generic, TypeVar

from ..errors import Closed, Invalid, ShardlineError
from .wire import Message

T = TypeVar("T")


class Patience(float):
    """A time-out that starts again whenever a node shows that it is alive but busy."""


# A wrong address must fail soon, but a worker that left a crowded node would only queue again.
CONNECT_PATIENCE = Patience(10)


class Call(Generic[T]):
    """A request and, once `notify` has been called, its reply or error.

    The caller fills it in and then leaves it to the engine, which calls `notify`
    exactly once. `parse` runs on the caller's thread.
    """

    notify: Callable[[], object]
    reply: Message | None = None
    error: ShardlineError | None = None

    space: str | None = None
    timeout: float | None = None
    # For a claim: a wait request. The claim ends with an empty reply once that is answered.
    until_done: Message | None = None
    # Whether that wait goes with the claim, and not only once the claim has blocked for a while.
    asks_at_once = False
    # For a finish that claims the next job: the reply is put here, and the job is
    # released unless the caller pops it soon.
    spare: list[Message] | None = None

    # For a take: its tuples are not wanted, so they are never written back.
    discards = False

    # For the end of a claim that its caller has let go of: a time-out ends only the caller's wait.
    must_be_sent = False

    # For a named claim: whether its caller has got the jobs, or None while that is open.
    delivered: bool | None = None

    # The rest is the engine's.
    started_at = 0.0
    deadline = math.inf
    sent = False
    resent = False
    # Whether a node has ended the request for the sake of a token that is now replaced.
    was_revoked = False
    # The full shards that an out has passed over.
    refusals = 0
    given_up = False
    # It has been cancelled only so that another blocked call can have its slot for a while.
    yields_slot = False
    ended = False
    # The caller will not see the reply, so whatever it took must be put back.
    orphaned = False
    # What a confirmed cancellation is reported as, if not as a time-out.
    if_cancelled: Message | ShardlineError | None = None
    companion: Call[Any] | None = None
    # For a claim whose companion has ended it: when the client had last met the cluster's trouble.
    troubled_at = -math.inf
    on_settled: Callable[[], object] | None = None
    # The space ID came from the cache, so it may be older than this call.
    cached_space = False
    # For a take that has won: one item, for which its caller and a close race.
    prize: list[bool] | None = None
    # Whether its error is the cluster's own answer.
    is_refused = False
    # Under `work`, whether it waits until all its slot's earlier jobs are stored.
    follows_earlier_jobs = False

    def __init__(self, request: Message, parse: Callable[[Message], T]) -> None:
        self.request = request
        self.parse = parse

    def anew(self) -> Call[T]:
        """Return a call that makes the same request, for one that has not been submitted."""
        twin = copy.copy(self)
        twin.request = dict(self.request)
        return twin

    def win_prize(self) -> bool:
        """Return whether the tuples are this thread's to deal with. At most one is told so."""
        try:
            return self.prize is None or self.prize.pop()  # atomic
        except IndexError:
            return False

    def collect(self) -> T:
        """Return the result of a call that has its reply."""
        assert self.reply is not None
        if not self.win_prize():
            raise Closed("the client was closed")
        return self.parse(self.reply)

    def settle(self) -> None:
        if self.on_settled is not None:
            self.on_settled()

    def failure(self) -> ShardlineError:
        assert self.error is not None
        return self.error


Steps = Generator[Call[Any] | float, Any, T]
"""Logic that both APIs share. It yields a call and gets its result, or yields seconds to sleep."""


def ignore(_reply: object = None) -> None:
    """Parse a reply that carries nothing, or notify nobody."""


def seconds(name: str, value: float) -> float:
    """Check a duration that a user gave."""
    try:
        if value >= 0:
            return value if isinstance(value, Patience) else float(value)
    except TypeError:
        pass
    raise Invalid(f"{name} must be a number of seconds, at least 0, not {value!r}")


def millis(duration: float) -> int:
    """Round seconds up, but not for a float's own error, as in 4.03 * 1000."""
    return math.ceil(round(duration * 1000, 3) or duration)
