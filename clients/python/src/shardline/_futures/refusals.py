"""Ends a call that uses what could not be copied. Unlike a job, it must not stop the worker."""

from __future__ import annotations

from typing import NoReturn

from .._work.by_value import unsent
from ..errors import Invalid

# A call has no `setup`, so its remedies differ from a job's.
_REMEDIES = {
    unsent.REMEDY: "make it in the function",
    f" or in setup={unsent.OR_BY_NAME}": "",
    "in the job from a seed of the job's own, or without a seed in setup=, whose value is "
    "job.state": "in the function, or pass each call its own",
    "a job or setup=": "a call",
    "the job's own": "the call's own",
    ", in setup= too": "",
    "start the program with": "start the program and the workers with",
    "in setup= too": "in the function too",
}

noted: list[str] = []
"""The present call's refusals, which stand even if the function catches them."""


def error(message: str) -> Invalid:
    for of_job, of_call in _REMEDIES.items():
        message = message.replace(of_job, of_call)
    return Invalid(message)


def refuse(message: str) -> NoReturn:
    if not noted:
        noted.append(message)
    raise error(message)
