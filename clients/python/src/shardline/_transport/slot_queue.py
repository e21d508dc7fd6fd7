"""Which call gets a client's next free slot.

The oldest MAX_SLOTS calls that may block are seated: they keep their slots, and so their places
in line, until they end. Later ones get seats in order. A match may await one of those meanwhile,
so they take turns as guests in the spare slots, but never ahead of an earlier take of the same
pattern.
"""

from __future__ import annotations

from collections import OrderedDict, deque
from collections.abc import Callable, Hashable
from itertools import chain
from typing import Any

from . import wire
from .call import Call
from .clock import Clock
from .watchdog import PongTimeout

_TURN_SECONDS = 1.0


class SlotQueue:
    def __init__(
        self,
        clock: Clock,
        pong_timeout: PongTimeout,
        send: Callable[[Call[Any]], None],
        free_slot: Callable[[Call[Any]], None],
    ) -> None:
        self._clock, self._pong_timeout = clock, pong_timeout
        self._send, self._free_slot = send, free_slot
        self._unsent: OrderedDict[Call[Any], None] = OrderedDict()
        self._seated: set[Call[Any]] = set()
        # Those that wait for a seat, guests included, each with the number of its latest turn.
        self._unseated: OrderedDict[Call[Any], int] = OrderedDict()
        self._guests: dict[Call[Any], None] = {}
        self._invited: deque[Call[Any]] = deque()
        self._turn = 0
        self._is_turn_due = False

    def __bool__(self) -> bool:
        """Return whether some call has no slot."""
        return bool(self._unsent) or len(self._unseated) > len(self._guests)

    def add(self, call: Call[Any]) -> None:
        self._unsent[call] = None

    def remove(self, call: Call[Any]) -> None:
        self._unsent.pop(call, None)
        self._seated.discard(call)
        if self._unseated:
            self._unseated.pop(call, None)
            self._guests.pop(call, None)

    def pop(self, slots_in_use: int) -> Call[Any] | None:
        """Return the call that gets a slot now, if any does."""
        if slots_in_use >= wire.MAX_SLOTS + wire.SPARE_SLOTS:
            return None
        if self._unseated and (call := self._seat_oldest()):
            return call
        while self._unsent:
            call, _ = self._unsent.popitem(last=False)
            if not wire.may_block(call.request):
                return call
            if not self._unseated and len(self._seated) < wire.MAX_SLOTS:
                self._seated.add(call)
                return call
            self._unseated[call] = 0
        return self._next_guest() if self._unseated else None

    def make_way(self, guest: Call[Any]) -> None:
        """Take back a guest's slot, once its cancelled request is sure to change nothing."""
        self._free_slot(guest)
        guest.yields_slot = guest.resent = False
        del guest.request["cancel"], self._guests[guest]
        guest.request.pop("attempt", None)

    def _seat_oldest(self) -> Call[Any] | None:
        """Fill free seats, up to the first call that has no slot yet."""
        while self._unseated and len(self._seated) < wire.MAX_SLOTS:
            call = next(iter(self._unseated))
            if call.yields_slot:
                break
            del self._unseated[call]
            self._seated.add(call)
            if call not in self._guests:
                return call
            del self._guests[call]
        return None

    def _next_guest(self) -> Call[Any] | None:
        if not self._is_turn_due:
            self._is_turn_due = True
            # On a slow link a turn lasts several round trips, which an open take needs.
            self._clock.after(max(_TURN_SECONDS, 2 * self._pong_timeout.seconds), self._take_turns)
        # The other spare slots are for the calls that wake blocked ones.
        while self._invited and len(self._guests) < wire.SPARE_SLOTS * 3 // 4:
            if (call := self._invited.popleft()) in self._unseated:
                self._unseated[call], self._guests[call] = self._turn, None
                return call
        return None

    def _take_turns(self) -> None:
        """Cancel the guests, and invite the lines that have waited longest."""
        self._is_turn_due = False
        self._turn += 1
        lines: dict[Hashable, list[Call[Any]]] = {}
        for call in self._unseated:
            lines.setdefault(_line_of(call), []).append(call)
        for call in chain(self._seated, self._guests):
            lines.pop(_line_of(call), None)
        waiting = sorted(lines.values(), key=lambda line: self._unseated[line[0]])
        self._invited = deque(chain.from_iterable(waiting))
        # The youngest goes first, so that it is not served in the place of one that has left.
        for guest in reversed(list(self._guests)):
            if wire.may_block(guest.request):
                guest.yields_slot = guest.request["cancel"] = True
                self._send(guest)
                if guest.request["op"] in wire.READS:
                    self.make_way(guest)


def _line_of(call: Call[Any]) -> Hashable:
    """Return what the calls that compete for the same tuples have in common."""
    request = call.request
    if request["op"] in wire.TAKES:
        return request.get("space"), request.get("area"), request["pattern"]
    return call
