"""Time as the engine experiences it."""

from __future__ import annotations

import heapq
import itertools
import math
from collections.abc import Callable

_LONGEST_SLEEP = 30.0
_LATENESS_ALLOWED = 0.25
# Timers are rounded up to this, so that a busy client is woken once for many.
_TIMER_GRAIN = 0.05
# Waking is most of what a ping costs a node, so all clients send their slow pings on this
# beat of the calendar clock, and one waking answers many.
_BEAT = 0.1


class Clock:
    """A clock that stands still while this process does.

    Native code can hold the interpreter lock for an hour, and SIGSTOP or swapping has
    the same effect. The node was not silent for that hour: nobody was listening. So
    whenever the engine wakes much later than it asked to, the excess is left out of
    `now`, which all time-outs use. `real` leaves nothing out.
    """

    def __init__(self, real: float, calendar: float) -> None:
        self.real = self.now = self._due = real
        # How much of its lateness the engine's last waking was charged.
        self.late = 0.0
        self._calendar_at_zero = calendar - real
        self._paused = 0.0
        self._timers: list[tuple[float, int, Callable[[], None]]] = []
        self._order = itertools.count()

    def advance(self, real: float) -> None:
        late = real - self._paused - self._due
        if late > _LATENESS_ALLOWED:
            self._paused += late - _LATENESS_ALLOWED
            late = _LATENESS_ALLOWED
        self.real, self.now, self.late = real, real - self._paused, max(late, 0.0)

    def on_beat(self, due: float) -> float:
        """Return the last beat that is not after due."""
        return due - (self._calendar_at_zero + self._paused + due) % _BEAT

    def after(self, delay: float, action: Callable[[], None]) -> None:
        due = math.ceil((self.now + delay) / _TIMER_GRAIN) * _TIMER_GRAIN
        heapq.heappush(self._timers, (due, next(self._order), action))

    def fire(self) -> None:
        while self._timers and self._timers[0][0] <= self.now:
            heapq.heappop(self._timers)[2]()

    def sleep_until(self, due: float) -> float:
        """Note when the engine next wants to run, and return the seconds until then."""
        if self._timers:
            due = min(due, self._timers[0][0])
        self._due = max(self.now, min(due, self.now + _LONGEST_SLEEP))
        return self._due - self.now
