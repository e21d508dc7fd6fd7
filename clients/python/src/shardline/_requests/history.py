"""The tuples in which workers record their tries. docs/reference/workers.md describes them."""

from __future__ import annotations

from collections.abc import Iterable
from typing import NamedTuple

from .._transport.call import Call
from . import operations
from .fields import Tuple, encode_pattern
from .operations import Fields

_HEAD = ("shardline-history", str, int, str, float, float, float, int, int, str, str)
_SECONDS_FIELD = 5


class Try(NamedTuple):
    """One run of a job."""

    tuple: Tuple
    ending: str
    """One of finished, failed, parked, released and lost."""
    number: int
    """One more than the job's earlier failures."""
    host: str
    started: float
    """A time like that of `time.time`."""
    seconds: float
    cpu_seconds: float
    peak_bytes: int
    batch: int
    """How many jobs ran together. They all have the times, memory and output of the whole."""
    error: str
    output: str
    """The job's error output, or its start and its end."""
    tag: str = ""
    allocation: str = ""
    """The worker's Slurm job or pod, such as "slurm/4711"."""


def pattern_of(jobs: Fields) -> Tuple:
    encode_pattern(jobs)  # A refusal should count the fields as the caller does.
    return (*_HEAD, *jobs)


def slowest(space: str, jobs: Fields, count: int) -> Call[list[Tuple]]:
    return operations.top(space, pattern_of(jobs), _SECONDS_FIELD, count, False)


def tries(records: Iterable[Tuple]) -> list[Try]:
    return [_split_host(Try(record[len(_HEAD) :], *record[1 : len(_HEAD)])) for record in records]


def _split_host(stored: Try) -> Try:
    worker, _, allocation = stored.host.partition(" in=")
    host, _, tag = worker.partition(" tag=")
    return stored._replace(host=host, tag=tag, allocation=allocation)


def oldest_first(records: Iterable[Tuple]) -> list[Try]:
    return sorted(tries(records), key=lambda each: each.started)
