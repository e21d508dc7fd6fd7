"""The reads that a claim brings with it."""

from __future__ import annotations

import math
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Literal

import msgpack

from .._requests.fields import Tuple, as_fields, decode_all, encode_pattern
from .._requests.operations import Fields
from .._transport import wire
from .._transport.call import Call, Steps, T
from .._transport.retry import insist
from ..errors import Invalid, TooLarge
from . import kept, survey

# Older reads are made again, so that a job starts before they are 2 s old.
_FRESH_SECONDS = 1.5
# An answer may come late, or age while another read waits. On a slow link they always will.
_MOST_REREADS = 2
_JOB_FIELD = 6

Answer = Tuple | None | Literal[False]
"""The tuple that a read found, None if there was no match, or False if it was not made."""


@dataclass(frozen=True)
class Field:
    """Stands for one of the claimed job's fields, in the pattern of a read."""

    position: int


def field(position: int) -> Field:
    """In a pattern of `reads=`, stand for the job's field at this position, counted from 0."""
    if type(position) is not int or not 0 <= position < wire.MAX_FIELDS:
        raise Invalid(f"a field's position is from 0 to {wire.MAX_FIELDS - 1}, not {position!r}")
    return Field(position)


class Reads:
    """The checked templates of `reads=`, for jobs that match one pattern."""

    def __init__(self, templates: Iterable[Fields], job_pattern: Fields) -> None:
        self.templates = [as_fields(template) for template in templates]
        if len(self.templates) > wire.MAX_READS:
            raise TooLarge(f"a claim may bring {wire.MAX_READS} reads")
        self.encoded = [_encode(template, len(job_pattern)) for template in self.templates]

    def all_matched(self, answers: Sequence[Answer]) -> bool:
        return len(answers) == len(self.encoded) and all(answers)

    def describe_missing(self, job: Tuple, answers: Sequence[Answer]) -> str:
        missing = (pattern for pattern, answer in self._with_patterns(job, answers) if not answer)
        return ", ".join(survey.describe(encode_pattern(pattern)) for pattern in missing)

    def complete(
        self, space: str, job: Tuple, answers: Sequence[Answer], deadline: float = math.inf
    ) -> Steps[tuple[Tuple | None, ...]]:
        """Make the reads that the node left out. One that finds no match gives None."""
        found = []
        for pattern, answer in self._with_patterns(job, answers):
            if answer is False:
                found.append(
                    (yield from kept.read(space, wire.RDP, pattern, partial(_until, deadline)))
                )
            else:
                found.append(answer)
        return tuple(found)

    def await_matches(
        self,
        space: str,
        job: Tuple,
        answers: Sequence[Answer],
        read_at: float,
        timeout: float | None = None,
    ) -> Steps[tuple[tuple[Tuple, ...], float]]:
        """Return a fresh match for every read, waiting as `read` does, and when they were read."""
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        for _ in range(1 + _MOST_REREADS):
            if not is_fresh(read_at):
                answers, read_at = (), time.monotonic()
            found = yield from insist(
                partial(self._read_missing, space, job, answers, deadline), deadline
            )
            if is_fresh(read_at):
                break
        return found, read_at

    def _read_missing(
        self, space: str, job: Tuple, answers: Sequence[Answer], deadline: float
    ) -> Steps[tuple[Tuple, ...]]:
        found: list[Tuple] = []
        for pattern, answer in self._with_patterns(job, answers):
            match = answer or (
                yield from kept.read(space, wire.RD, pattern, partial(_until, deadline))
            )
            assert match is not None
            found.append(match)
        return tuple(found)

    def _with_patterns(self, job: Tuple, answers: Sequence[Answer]) -> list[tuple[Fields, Answer]]:
        return [
            (
                [job[f.position] if isinstance(f, Field) else f for f in template],
                answers[index] if answers else False,
            )
            for index, template in enumerate(self.templates)
        ]


def _until(deadline: float, call: Call[T]) -> Call[T]:
    if deadline < math.inf:
        call.timeout = max(0.0, deadline - time.monotonic())
    return call


def decode(encoded: bytes, jobs: int) -> list[tuple[Answer, ...]]:
    """Return each job's answers from a reply's `reads`."""
    answers: list[Answer] = []
    for value in decode_all(encoded):
        if type(value) is bytes:
            answers.append(kept.find(value) or False)
        else:
            answers.append(answers[value] if type(value) is int else value)
    each = len(answers) // jobs
    return [tuple(answers[job * each : (job + 1) * each]) for job in range(jobs)]


def is_fresh(read_at: float) -> bool:
    return time.monotonic() - read_at < _FRESH_SECONDS


def _encode(template: Tuple, job_fields: int) -> bytes:
    checked = encode_pattern([... if isinstance(f, Field) else f for f in template])
    fields = msgpack.unpackb(checked)
    for index, wanted in enumerate(template):
        if isinstance(wanted, Field):
            if wanted.position >= job_fields:
                raise Invalid(
                    f"a read uses field {wanted.position}, "
                    f"but the job's fields are 0 to {job_fields - 1}"
                )
            fields[index] = (_JOB_FIELD, wanted.position)
    encoded: bytes = msgpack.packb(fields)
    return encoded
