"""What the frames of a `jobs` loop's caller show of a job that it has not ended.

Python tells a generator neither what became of a value nor why it is closed. Where the frames
leave any doubt the answer is no, and the job stays claimed while the program can reach it.
"""

from __future__ import annotations

import dis
import gc
import inspect
import sys
import weakref
from collections.abc import Collection
from types import CodeType, FrameType
from typing import Any

_PASSES_VALUES_ON = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR
_STORES = "STORE_FAST", "STORE_NAME", "STORE_GLOBAL"
# What may lie between the start of a `for` or `async for` and the storing of its variables.
_LOOP_HEAD = frozenset(
    "LOAD_CONST SEND END_SEND YIELD_VALUE YIELD_FROM RESUME JUMP_BACKWARD_NO_INTERRUPT "  # noqa: SIM905
    "POP_BLOCK NOP NOT_TAKEN EXTENDED_ARG UNPACK_SEQUENCE".split()
)


def consumers(frame: FrameType | None) -> list[FrameType]:
    """Return the frame that runs a generator, and those to which wrappers pass its values on."""
    frames = []
    while frame is not None:
        frames.append(frame)
        frame = frame.f_back if frame.f_code.co_flags & _PASSES_VALUES_ON else None
    return frames


def is_only_in_loop_variables(job: weakref.ref[Any], frames: list[FrameType]) -> bool:
    """Return whether nothing has the job but `for` statements that wait to overwrite it."""
    in_variables = sum(_count_in_loop_variables(job, frame) for frame in frames)
    if not in_variables:
        return False
    others = _references(job) - in_variables
    return others == 0 or (others == 1 and _is_in_iterator_s_pair(job))


def was_interrupted_in(
    job: weakref.ref[Any], methods: Collection[CodeType], frame: FrameType
) -> bool:
    """Return whether an exception from one of the job's methods is closing the frame's loop."""
    # These only spare a program that leaves its loop in the ordinary way the search below.
    step = dis.opname[frame.f_code.co_code[frame.f_lasti]]
    is_wrapper = frame.f_code.co_flags & _PASSES_VALUES_ON
    if _references(job) < 2 or (step.startswith(("POP_", "RETURN_")) and not is_wrapper):
        return False
    # The collector sees into a frame only once that has ended, and a traceback has kept it.
    return any(
        type(each) is FrameType and each.f_code in methods for each in gc.get_referrers(job())
    )


def _references(job: weakref.ref[Any]) -> int:
    return sys.getrefcount(job()) - 1


def _count_in_loop_variables(job: weakref.ref[Any], frame: FrameType) -> int:
    names = _loop_variables(frame)
    if not names:
        return 0
    variables = frame.f_locals
    count = sum(
        (frame.f_globals if store == "STORE_GLOBAL" else variables).get(name) is job() is not None
        for store, name in names
    )
    if type(variables) is dict and frame.f_code.co_flags & inspect.CO_OPTIMIZED:
        variables.clear()  # before Python 3.13 it is a copy, which would keep the job alive
    return count


def _loop_variables(frame: FrameType) -> list[tuple[str, str]]:
    """If the frame waits in a `for` statement for its next value, return where that will go."""
    steps, at = list(dis.get_instructions(frame.f_code)), frame.f_lasti
    starts = [
        index
        for index, step in enumerate(steps)
        if step.opname in ("FOR_ITER", "GET_ANEXT") and step.offset <= at
    ]
    names = []
    for step in steps[starts[-1] + 1 :] if starts else ():
        if step.opname.startswith(_STORES) and step.offset > at:
            # From Python 3.13 on, one step may store twice, or store and load.
            given = step.argval if isinstance(step.argval, tuple) else (step.argval,)
            names += [(step.opname, name) for name in given[: step.opname.count("STORE")]]
            if "LOAD" in step.opname:
                break
        elif step.opname not in (("EXTENDED_ARG", "UNPACK_SEQUENCE") if names else _LOOP_HEAD):
            break
    return names


def _is_in_iterator_s_pair(job: weakref.ref[Any]) -> bool:
    """`enumerate` and `zip` keep the tuple that they last gave."""
    pairs = [each for each in gc.get_referrers(job()) if type(each) is tuple]
    if len(pairs) != 1 or sys.getrefcount(pairs[0]) != 3:  # with the list and the argument
        return False
    return any(type(each) in (enumerate, zip) for each in gc.get_referrers(*pairs))
