"""A job, from its claim until its end is stored."""

from __future__ import annotations

from collections.abc import Sequence
from typing import TYPE_CHECKING

from .._jobs.claims import Claimed
from .._transport.wire import Message
from .queue import Extent

if TYPE_CHECKING:
    from .pool import Child

Place = tuple[int, int]
"""A space's ID and a shard."""


class Held:
    # While it is queued or running.
    extent: Extent | None = None
    queued_at = 0.0
    # A time that is no later than its start, and is in the order of the starts.
    turn_at = 0.0
    # The bytes of its fields and reads, and later of its results.
    size = 0

    # Once it has run.
    seconds = 0.0
    seat = 0
    timed_out = False
    had_program = False
    had_only_helpers = False
    tuples = b""
    updates: Sequence[Message] = ()
    child: Child | None = None
    # Its results are stored or refused.
    is_settled = False

    def __init__(self, claimed: Claimed) -> None:
        self.claimed = claimed
        self.place: Place = claimed.space, claimed.claim[0]
