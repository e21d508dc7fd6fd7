"""How a worker learns that the calls which it holds have been withdrawn.

No `cancel` reaches those, and a worker hears of a take-back only when it finishes. So an executor
without a name keeps a sign in the space until it closes, and workers look for that.
"""

from __future__ import annotations

import time

from .._jobs.claims import parse_claim_id
from .._requests.fields import encode_pattern
from .._transport import wire
from .._values import new_transfer
from .._work.job import WorkJob
from ..errors import ShardlineError
from . import tuples

TRUSTED_SECONDS = 0.1
"""How long a sign that was seen is believed. An executor that closes waits this out."""
# The sign's shard may be down, which must not hold up the calls for long.
_ASKING_SECONDS, _UNASKED_SECONDS = 2.0, 30.0

_trusted_until: dict[str, float] = {}


def is_withdrawn(job: WorkJob) -> bool:
    global _trusted_until
    executor, now = job.tuple[1], time.monotonic()
    if not executor.startswith(tuples.UNNAMED) or now < _trusted_until.get(executor, now):
        return False
    _trusted_until = {name: until for name, until in _trusted_until.items() if now < until}
    space, sign = parse_claim_id(job._claim).space, encode_pattern(tuples.sign_of(executor))
    try:
        request = {"op": wire.RDP, "space": space, "pattern": sign}
        if not new_transfer(job._client, _ASKING_SECONDS).call(request).get("count"):
            return True
        _trusted_until[executor] = time.monotonic() + TRUSTED_SECONDS
    except ShardlineError:
        _trusted_until[executor] = now + _UNASKED_SECONDS
    return False
