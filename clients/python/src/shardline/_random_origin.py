"""Tells whether `random` has been seeded since this package was imported.

That module keeps no record of a seed. But draws only move its generator along one sequence, so a
generator that has left the sequence was seeded.
"""

import os
import random

# Past this many bytes of draws, the generator counts as seeded.
_SEARCHED_BYTES = 32 << 20
_STEP_BYTES = 1 << 18
_SAMPLE_BYTES = 16

_origin = random.getstate()


def _start_anew() -> None:
    global _origin
    _origin = random.getstate()


os.register_at_fork(after_in_child=_start_anew)


def is_seeded() -> bool:
    copy = random.Random()
    copy.setstate(random.getstate())
    upcoming, drawn = copy.randbytes(_SAMPLE_BYTES), b""
    copy.setstate(_origin)
    for _ in range(_SEARCHED_BYTES // _STEP_BYTES):
        drawn = drawn[-_SAMPLE_BYTES:] + copy.randbytes(_STEP_BYTES)
        if upcoming in drawn:
            return False
    return True
