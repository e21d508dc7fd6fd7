"""Tells whether `random` has been seeded since this package was imported.

That module keeps no record of a seed. But draws only move its generator along one sequence, so a
generator that has left the sequence was seeded.
"""

import os
import random

# Past this many bytes of draws, the generator counts as seeded.
_SEARCHED_BYTES = 32 << 20
_FIRST_STEP_BYTES, _STEP_BYTES = 1 << 8, 1 << 18
_SAMPLE_BYTES = 16

# The last state that is known to lie on the sequence, and whether the generator has left it since.
_origin, _has_left = random.getstate(), False


def _start_anew() -> None:
    global _origin, _has_left
    _origin, _has_left = random.getstate(), False


os.register_at_fork(after_in_child=_start_anew)


def is_seeded() -> bool:
    """Only the first answer after a seed takes long, since every `submit` asks."""
    global _origin, _has_left
    origin, state = _origin, random.getstate()
    if state == origin:
        _has_left = False
    elif not _has_left:
        _has_left = not _leads_to(origin, state)
        _origin = origin if _has_left else state
    return _has_left


def _leads_to(origin: tuple[object, ...], state: tuple[object, ...]) -> bool:
    copy = random.Random(0)
    copy.setstate(state)
    upcoming, drawn = copy.randbytes(_SAMPLE_BYTES), b""
    copy.setstate(origin)
    for step in range(_SEARCHED_BYTES // _STEP_BYTES):
        drawn = drawn[-_SAMPLE_BYTES:] + copy.randbytes(
            min(_FIRST_STEP_BYTES << 4 * step, _STEP_BYTES)
        )
        if upcoming in drawn:
            return True
    return False
