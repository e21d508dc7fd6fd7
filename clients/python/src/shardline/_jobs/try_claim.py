"""A claim that does not wait. The protocol has none, so a probe comes before a brief claim."""

from __future__ import annotations

import math
import time
from collections.abc import Iterable
from functools import partial

from .._requests.fields import encode_pattern
from .._requests.operations import Fields, new_call
from .._transport import wire
from .._transport.call import Steps, seconds
from .._transport.wire import Message
from ..errors import OutcomeUnknown, Timeout, Unavailable
from .claims import Claimed, claim_with_reads

# How much longer than a few round trips a claim waits for a job that the probe has seen.
_CLAIM_SECONDS = 0.1


class TryClaim:
    def __init__(
        self,
        space: str,
        pattern: Fields,
        terms: Message,
        reads: Iterable[Fields],
        timeout: float | None,
    ) -> None:
        self._space, self._pattern = space, encode_pattern(pattern)
        self._claim = partial(claim_with_reads, space, pattern, 1, terms, list(reads), None)
        # The claim to undo if its caller is interrupted. This one only checks the arguments.
        self.latest, _ = self._claim(timeout)
        self._deadline = (
            math.inf if timeout is None else time.monotonic() + seconds("timeout", timeout)
        )

    def steps(self) -> Steps[Claimed | None]:
        """Only the probe says None, since another worker may win a job that was seen."""
        patience = _CLAIM_SECONDS
        while True:
            began = time.monotonic()
            request = {"op": wire.RDP, "pattern": self._pattern, "for_jobs": True}
            probe = new_call(self._space, request, lambda reply: reply)
            probe.timeout = None if self._deadline == math.inf else self._left()
            seen = yield probe
            if not seen.get("count"):
                return None
            self.latest, steps = self._claim(
                min(patience + 4 * (time.monotonic() - began), self._left())
            )
            try:
                return (yield from steps)[0]
            except (Timeout, OutcomeUnknown, Unavailable):  # The engine releases a late job.
                if not self._left():
                    raise
            patience *= 2

    def _left(self) -> float:
        return max(self._deadline - time.monotonic(), 0.0)
