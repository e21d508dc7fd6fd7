"""How long a client waits before it connects again."""

from __future__ import annotations

import math
import os

_FIRST_PAUSE = 0.05
_LONGEST_PAUSE = 2.0
# A client may reconnect promptly this many times, and earns another such time in each period.
_PROMPT_RECONNECTS = 5
_PROMPT_RECONNECT_EVERY = 15.0


def random_fraction() -> float:
    """Draw without the `random` module, whose state belongs to the program."""
    return os.urandom(1)[0] / 255


class Backoff:
    """Slows down a client that keeps losing its node, since it sends all its requests again."""

    def __init__(self) -> None:
        self._pause = 0.0
        self._prompt_reconnects: float = _PROMPT_RECONNECTS

    def note_loss(self, lasted: float) -> None:
        earned = lasted / _PROMPT_RECONNECT_EVERY
        self._prompt_reconnects = min(self._prompt_reconnects + earned, _PROMPT_RECONNECTS)
        if lasted > _LONGEST_PAUSE and self._prompt_reconnects >= 1:
            self._prompt_reconnects -= 1
            self._pause = min(self._pause, _FIRST_PAUSE)

    def next_pause(self, lease: float = math.inf) -> float:
        """Keep the pause well within the lease of the client's claims."""
        pause, self._pause = self._pause, min(_LONGEST_PAUSE, max(_FIRST_PAUSE, 2 * self._pause))
        return min(pause, lease / 4) * random_fraction()
