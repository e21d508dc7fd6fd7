"""The jobs that a supervisor's unanswered requests may bring.

Such a request waits while its shard is down, or the shard of a result that travels with it. Other
shards may have jobs, so the supervisor stops expecting these, and goes on with ordinary claims.
Until the reply has come, finishes ask for no jobs, which would be held up with them.
"""

from __future__ import annotations

import time

# Longer than an election takes. Jobs that come later are too old to start, and go back.
_OVERDUE_SECONDS = 2.0


class Ask:
    __slots__ = ("is_ahead", "jobs", "sent_at")

    def __init__(self, jobs: int, is_ahead: bool) -> None:
        self.jobs, self.is_ahead, self.sent_at = jobs, is_ahead, time.monotonic()


class Asks:
    def __init__(self) -> None:
        # The jobs that are expected, and the requests among theirs that claim ahead.
        self.jobs = self.ahead = 0
        self.overdue: set[Ask] = set()
        self._expected: dict[Ask, None] = {}  # oldest first

    def add(self, jobs: int, is_ahead: bool = False) -> Ask:
        ask = Ask(jobs, is_ahead)
        if jobs:
            self._expected[ask] = None
            self.jobs, self.ahead = self.jobs + jobs, self.ahead + is_ahead
        return ask

    def end(self, ask: Ask) -> None:
        self.overdue.discard(ask)
        if ask in self._expected:
            del self._expected[ask]
            self.jobs, self.ahead = self.jobs - ask.jobs, self.ahead - ask.is_ahead

    def give_up_overdue(self) -> bool:
        """Return whether there were any."""
        latest = time.monotonic() - _OVERDUE_SECONDS
        late = [ask for ask in self._expected if ask.sent_at <= latest]
        for ask in late:
            self.end(ask)
        self.overdue.update(late)
        return bool(late)
