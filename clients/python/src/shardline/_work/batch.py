"""What the function of `space.work(batch=...)` is given."""

from __future__ import annotations

import threading
from collections.abc import Iterable, Iterator, Sequence
from itertools import repeat
from typing import Any, NoReturn, overload

from .._requests.fields import INT_BITS, encode_checked, encode_tuple, lists_values
from .._transport import lifecycle
from .._transport.reasons import clip
from .._transport.wire import Message
from ..errors import Invalid, Later
from .job import InSlot, WorkJob

# Larger rows go job by job, since the worker limits the size of a message.
_ROWS_BYTES = 8 << 20
_SHARED_BYTES = 256


def sharing_reads(messages: Iterable[Message]) -> list[Message]:
    """Keep one copy of each long text or bytes that the jobs' reads have in common."""
    seen: dict[tuple[type, object], object] = {}

    def share(field: object) -> object:
        is_long = isinstance(field, (str, bytes)) and len(field) > _SHARED_BYTES
        return seen.setdefault((type(field), field), field) if is_long else field

    return [
        each | {"reads": tuple(tuple(map(share, read)) for read in each["reads"])}
        if each.get("reads")
        else each
        for each in messages
    ]


class BatchJob(WorkJob):
    """One job of a batch."""

    _failure: str | Later | None = None

    def save(self, state: object, *, wait: bool = False) -> NoReturn:
        """Raise Invalid, since a batch is run again as a whole."""
        raise Invalid("a job in a batch cannot save its progress; run such jobs without batch=")

    def fail(self, reason: object = "") -> None:  # type: ignore[override]
        """Count a failed try for this job alone when the function returns, and drop its results."""
        self._check_open()
        self._failure = str(reason) or "the function has failed this job"

    def later(self, seconds: float = 10) -> None:
        """Have this job alone run again after so many seconds, and drop its results."""
        self._check_open()
        self._failure = Later(seconds)


class WorkBatch(Sequence[BatchJob], InSlot):
    """The jobs of one call. They are finished when the function returns."""

    state: Any
    """What `setup=` returned in this process, or None."""

    def __init__(self, messages: list[Message], state: Any) -> None:
        self.state = state
        self._messages = messages
        # Jobs are made on first use, since a function that works on columns needs none.
        self._jobs: dict[int, BatchJob] = {}
        # Each has one encoded tuple for each job.
        self._rows: list[bytes] = []
        self._open_in: int | None = lifecycle.pid
        self._lock = threading.Lock()

    def __repr__(self) -> str:
        return f"<WorkBatch of {len(self)} jobs>"

    def __len__(self) -> int:
        return len(self._messages)

    def __iter__(self) -> Iterator[BatchJob]:
        return map(self._job, range(len(self)))

    @overload
    def __getitem__(self, index: int) -> BatchJob: ...
    @overload
    def __getitem__(self, index: slice) -> list[BatchJob]: ...
    def __getitem__(self, index: int | slice) -> BatchJob | list[BatchJob]:
        chosen = range(len(self))[index]
        return self._job(chosen) if isinstance(chosen, int) else list(map(self._job, chosen))

    def column(self, position: int) -> list[Any]:
        """Return one field of every job. Fields count from 0."""
        return [message["tuple"][position] for message in self._messages]

    def out_columns(self, name: object, *columns: Any) -> None:
        """Add a result to each job: name, and then that job's value in each column.

        A column is a sequence, or an array of NumPy, pandas, Polars, Arrow or PyTorch.
        """
        lists = [_as_list(column, len(self)) for column in columns]
        rows = list(zip(repeat(name, len(self)), *lists, strict=True))
        first = encode_tuple(rows[0])
        if _is_plain([name]) and all(map(_is_plain, lists)):
            encoded = encode_checked(rows)
        else:
            encoded = b"".join([first, *map(encode_tuple, rows[1:])])
        with self._lock:
            if self._open_in != lifecycle.pid:
                raise Invalid("this batch has ended, or belongs to another process")
            if len(encoded) <= _ROWS_BYTES:
                self._rows.append(encoded)
                return
        for job, row in zip(self, rows, strict=True):
            job.out(*row)

    save = BatchJob.save

    def __reduce__(self) -> NoReturn:
        raise Invalid("results added to a copy of this batch would be lost; pass its columns")

    def _job(self, index: int) -> BatchJob:
        if index not in self._jobs:
            job = BatchJob._of(self._messages[index], self.state)
            with self._lock:
                job._open_in = self._open_in
                self._jobs.setdefault(index, job)
        return self._jobs[index]

    def _close(self) -> None:
        with self._lock:
            self._open_in = None
        for job in list(self._jobs.values()):
            job._close()

    def _has_written(self) -> bool:
        sound = [job for job in self._jobs.values() if job._failure is None]
        have_all_failed = len(self._jobs) - len(sound) == len(self)
        return bool(self._rows) or have_all_failed or any(job._has_written() for job in sound)

    def _answers(self, n: int) -> Iterator[Message]:
        """Yield what comes before the batch's own `done`."""
        for rows in self._rows:
            yield {"type": "rows", "n": n, "outs": rows}
        for index, job in list(self._jobs.items()):
            own = n + 1 + index
            if isinstance(job._failure, Later):
                yield {"type": "later", "n": own, "delay_ms": job._failure._millis}
            elif job._failure is not None:
                yield {"type": "fail", "n": own, "error": clip(job._failure)}
            elif job._has_written():
                yield {"type": "done", "n": own, "outs": job._tuples, "updates": job._updates}


def _as_list(column: Any, length: int) -> list[Any]:
    if not lists_values(column):
        raise Invalid(f"a column has a value for each job in order, unlike this {type(column)}")
    convert = getattr(column, "to_pylist", None) or getattr(column, "tolist", None)
    # NumPy turns fine times into bare ints, which a single result would refuse.
    is_time = getattr(getattr(column, "dtype", None), "kind", "") in ("m", "M")
    values = list(convert() if convert and not is_time else column)
    if len(values) != length:
        raise Invalid(f"a column has {len(values)} values, and the batch has {length} jobs")
    return values


def _is_plain(values: list[Any]) -> bool:
    """Tell whether these values need no check of their own."""
    kinds = set(map(type, values))
    if kinds == {int}:
        return max(max(values), -min(values)).bit_length() < INT_BITS  # type: ignore[no-any-return]
    if kinds == {str}:
        return all(map(str.isascii, values))
    return kinds <= {float, bool}
