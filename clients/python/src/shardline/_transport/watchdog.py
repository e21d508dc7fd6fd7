"""When to ping a node, and when its silence means that it is lost."""

from __future__ import annotations

import enum

from .clock import Clock

# A node is pinged when a request has gone unanswered for this long. Each answered
# ping doubles the wait, so blocked workers cost little.
_FIRST_PING_AFTER = 0.2
_BUSY_PING_EVERY = 3.5
# While nodes are slow, the wait is shortened, but not below this.
_SLOW_PING_EVERY = 1.0
# While replies are slow, the first ping waits for up to so many times what a pong takes.
_PONGS_PER_WAIT = 250
_IDLE_PING_EVERY = 30.0
_LEAST_TIMEOUT = 0.4
# Slow pongs raise the time-out to this, which leaves time for an answer from the next node
# within 5 s. Only silent nodes raise it further.
_SLOW_TIMEOUT = 2.6
_MOST_TIMEOUT = 12.0
# This outlasts the gap between pings, so that each slow pong renews the time-out.
_TIMEOUT_LASTS = 2 * _BUSY_PING_EVERY
# A node that is still reading says so long before this.
_LONGEST_SEND = 30.0
# This is the least time-out while the node's last word was a receipt, since its next may be late.
_HELD_TIMEOUT = 1.4
# The wait for another receipt. A stuck node's last one comes halfway through the bound of 5 s.
_HELD_PING_AFTER = 0.4
_LAST_CHANCE = 0.02
_SLOW_LINK_BYTES_PER_SECOND = 1e6
# What the buffers of a slow link may hold.
_IN_TRANSIT_BYTES = 1 << 20


class Due(enum.Enum):
    NOTHING = enum.auto()
    PING = enum.auto()
    LEAVING = enum.auto()


class PongTimeout:
    """How long a pinged node may stay silent. It outlives a connection.

    It grows on signs that nodes are slow rather than dead, or the clients of an
    overloaded cluster would add to the load by hopping between its nodes.
    """

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._seconds = self._until = 0.0

    @property
    def seconds(self) -> float:
        return self._seconds if self._clock.now < self._until else _LEAST_TIMEOUT

    def note_pong(self, took: float) -> None:
        self._set(max(self._called_for(took), self.seconds / 2, _LEAST_TIMEOUT))

    def note_transfer(self, took: float) -> None:
        """Keep what earlier silences have taught, since no pong can pass a long transfer."""
        self._set(max(self._called_for(took), self.seconds))

    def note_silence(self) -> None:
        self._set(2 * self.seconds)

    def _called_for(self, took: float) -> float:
        return min(3 * took, max(self.seconds, _SLOW_TIMEOUT))

    def _set(self, seconds: float) -> None:
        self._seconds = min(seconds, _MOST_TIMEOUT)
        self._until = self._clock.now + _TIMEOUT_LASTS + self._seconds


class Watchdog:
    """Watches one connection, whose owner writes and reads the socket between two checks.

    The process can be paused at any point, so a node's time starts at the check after the
    ping was written, and it is left only at a check after its time ran out.
    """

    def __init__(self, clock: Clock, max_wait: PongTimeout, round_trip: float) -> None:
        self._clock, self._pong_timeout = clock, max_wait
        # The time that the greeting took, or the ping after it if that was quicker.
        self.round_trip = round_trip
        self._ping_every = _FIRST_PING_AFTER
        self._quiet_since = clock.now
        # How long replies have lately taken, and when the last of those came.
        self._reply_seconds, self._replied_at = 0.0, clock.now
        # How long pongs have lately taken.
        self._pong_seconds: float | None = None
        self._unanswered_bytes = 0
        self._pinging = self._is_held = False
        self._pinged_at: float | None = None
        self._bytes_ahead = 0
        self._leave_at: float | None = None

    @property
    def is_distant(self) -> bool:
        return self.round_trip > _FIRST_PING_AFTER

    def sent(self, size: int) -> None:
        if not self._unanswered_bytes:
            self._quiet_since = self._clock.now
        self._unanswered_bytes += size
        self._ping_every = _FIRST_PING_AFTER
        if (usual := self._usual_reply()) > _FIRST_PING_AFTER:
            self._ping_every = min(2 * usual, _BUSY_PING_EVERY)
            # Prompt pongs show that the node has time for pings, and the replies wait elsewhere.
            if self._pong_seconds is not None:
                affordable = max(_PONGS_PER_WAIT * self._pong_seconds, _FIRST_PING_AFTER)
                self._ping_every = min(self._ping_every, affordable)

    def replied(self, took: float) -> None:
        """Note a reply that waited for no match. While those are slow, pings only add work."""
        self._reply_seconds = max(took, self._usual_reply() / 2)
        self._replied_at = self._clock.now

    def still_waits(self, since: float) -> None:
        """Go by the youngest request that is left, and not by the one that has been answered."""
        self._ping_every = max(self._ping_every, min(self._clock.now - since, _BUSY_PING_EVERY))

    def _usual_reply(self) -> float:
        return self._reply_seconds if self._clock.now < self._replied_at + _TIMEOUT_LASTS else 0

    def heard(self, is_answer: bool, is_held: bool) -> None:
        """Note input. Receipts and the first parts of a frame are no answer."""
        now = self._quiet_since = self._clock.now
        self._unanswered_bytes, self._is_held = 0, is_held
        if not is_answer:
            self._pong_timeout.note_transfer(now - (self._pinged_at or now))
        elif self._pinged_at is not None:
            self._pong_timeout.note_pong(now - self._pinged_at)
            self._pong_seconds = max(now - self._pinged_at, 0.75 * (self._pong_seconds or 0))
        self._pinging, self._pinged_at, self._leave_at = False, None, None

    def drained(self, bytes_left: int) -> None:
        """A ping that is behind a large request is not late while that is still being taken."""
        if self._pinging:
            self._pinged_at, self._leave_at = None, None
            self._bytes_ahead = bytes_left + _IN_TRANSIT_BYTES

    def check(self, waiting: bool, holding: bool, unwritten: int) -> tuple[Due, float]:
        """Return what to do now, and when to check again."""
        now = self._clock.now
        if not self._pinging:
            if now < (ping_at := self._next_ping(waiting, holding)):
                return Due.NOTHING, ping_at
            self._pinging, self._bytes_ahead = True, max(self._unanswered_bytes, unwritten)
            self._ping_every = min(2 * self._ping_every, _BUSY_PING_EVERY)
            return Due.PING, now
        if self._pinged_at is None:
            self._pinged_at = now
        if self._leave_at is None:
            max_wait = self._pong_timeout.seconds if waiting or holding else _MOST_TIMEOUT
            # The link is taken to be slower after each silence, so that a resend ends at last.
            slowness = max_wait / _LEAST_TIMEOUT if waiting else 1
            sending = slowness * self._bytes_ahead / _SLOW_LINK_BYTES_PER_SECOND
            if self._is_held:
                max_wait = max(max_wait, _HELD_TIMEOUT)
            pong_by = self._pinged_at + max_wait + min(sending, _LONGEST_SEND)
            if self.is_distant:
                pong_by += 2 * self.round_trip
            if now < pong_by:
                return Due.NOTHING, pong_by
            # Waking late is a sign of a starved machine, on which the node may be starved too.
            self._leave_at = now + _LAST_CHANCE + 2 * self._clock.late
        if now < self._leave_at:
            return Due.NOTHING, self._leave_at
        self._pong_timeout.note_silence()
        return Due.LEAVING, now

    def _next_ping(self, waiting: bool, holding: bool) -> float:
        """It is earlier while pongs are awaited for longer, since the next node is slow too."""
        if not waiting and not holding:
            return self._clock.on_beat(self._quiet_since + _IDLE_PING_EVERY)
        if waiting and self._is_held:
            return self._quiet_since + _HELD_PING_AFTER
        every = self._ping_every if waiting else _BUSY_PING_EVERY
        if every <= _SLOW_PING_EVERY:
            return self._quiet_since + every
        slack = self._pong_timeout.seconds - _LEAST_TIMEOUT
        every = min(every, max(_BUSY_PING_EVERY - 2 * slack, _SLOW_PING_EVERY))
        return self._clock.on_beat(self._quiet_since + every)
