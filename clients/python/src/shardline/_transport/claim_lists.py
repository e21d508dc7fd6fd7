"""Telling a node of more claims than a Hello takes, and learning which have ended.

Nobody tells a client of the claims that other processes end. So whenever their number has
doubled, it asks which it may forget.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Sequence
from itertools import islice

from . import wire
from .clock import Clock
from .holdings import Holdings
from .stream import Stream
from .wire import ClaimID, Message

# The slot that marks these pings.
SLOT = 2
MAX_LISTED = 4096
# Other requests wait behind no more pings than this.
_AT_ONCE = 16
_AGAIN_AFTER = 0.5


def for_hello(holdings: Holdings) -> list[ClaimID]:
    return list(islice(holdings.claims, MAX_LISTED))


class ClaimLists:
    """One connection's pings with claims. A node answers them in order."""

    def __init__(
        self, clock: Clock, stream: Stream, holdings: Holdings, in_hello: Sequence[ClaimID]
    ) -> None:
        self._clock, self._stream, self._holdings = clock, stream, holdings
        self._unsent: deque[Message] = deque()
        self._unanswered: deque[Message] = deque()
        # The lowest number of claims since the last check.
        self._fewest = 0
        self._list(list(holdings.claims.keys() - in_hello), is_check=False)

    def check_if_due(self) -> None:
        count = len(self._holdings.claims)
        if count < self._fewest:
            self._fewest = count
        elif count > 2 * self._fewest + MAX_LISTED and not (self._unsent or self._unanswered):
            self._fewest = count
            self._list(list(self._holdings.claims), is_check=True)

    def hear(self, reply: Message) -> None:
        ping = self._unanswered.popleft()
        if "code" in reply:
            self._unsent.append(ping)
            self._clock.after(_AGAIN_AFTER, self._send)
            return
        for claim in reply.get("claims", ()):
            self._holdings.forget(claim)
        self._fewest = min(self._fewest, len(self._holdings.claims))
        self._send()

    def _list(self, claims: list[ClaimID], is_check: bool) -> None:
        ping = {"op": wire.PING, "slot": SLOT, "seq": 0, "check": is_check}
        for first in range(0, len(claims), MAX_LISTED):
            self._unsent.append(ping | {"claims": claims[first : first + MAX_LISTED]})
        self._send()

    def _send(self) -> None:
        while self._unsent and len(self._unanswered) < _AT_ONCE:
            ping = self._unsent.popleft()
            self._unanswered.append(ping)
            self._stream.send(ping, wire.frame(ping))
