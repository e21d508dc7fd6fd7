"""Sends data frames to the program as Arrow streams, and reads its tables."""

from __future__ import annotations

import io
import sys
from collections.abc import Callable
from typing import IO, Any, NoReturn

from ..errors import Invalid

# The program holds a few batches in memory.
_BATCH_BYTES = 4 << 20


def import_arrow() -> Any:
    try:
        import pyarrow.ipc
    except ImportError as error:
        raise ImportError("tables and data frames need pyarrow: pip install pyarrow") from error
    return pyarrow


def is_in_memory(frame: object) -> bool:
    """Return whether it can be read again. A query could give other rows, or another order."""
    return _is_a(frame, "polars") or _is_a(frame, "pandas") or _is_a(frame, "pyarrow", "Table")


def is_labelled(row: Any) -> bool:
    """Return whether it is a pandas Series whose labels name columns. Numbers are positions."""
    return _is_a(row, "pandas", "Series") and row.index.inferred_type != "integer"


def write_frame(frame: Any, columns: list[str] | None, sink: IO[bytes]) -> None:
    """Write the frame once. If it is in memory, repeat it until the program has ended."""
    if _is_a(frame, "polars"):  # which needs no pyarrow
        polars, frame = sys.modules["polars"], _prepared_in_polars(frame)
        _repeat(
            lambda to: frame.write_ipc_stream(to, compat_level=polars.CompatLevel.oldest()), sink
        )
    pyarrow = import_arrow()
    try:
        if is_in_memory(frame):
            table = _as_table(frame, columns)
            _repeat(lambda to: _write_batches(table.to_reader(), to), sink)
        if not hasattr(frame, "__arrow_c_stream__"):
            frame = pyarrow.table(frame)
        _write_batches(pyarrow.RecordBatchReader.from_stream(frame), sink)
    except Exception as error:
        # A stream's failure is a plain OSError. The sink's own are of its subclasses.
        if not isinstance(error, _conversion_errors()) and type(error) is not OSError:
            raise
        raise Invalid(f"this {type(frame).__name__} is not a table of fields: {error}") from None


def _conversion_errors() -> tuple[type[Exception], ...]:
    return import_arrow().ArrowException, ValueError, TypeError, OverflowError


def _as_table(frame: Any, columns: list[str] | None) -> Any:
    """Convert a frame as to_parquet does, with the description of an index."""
    pyarrow = import_arrow()
    try:
        return pyarrow.table(frame)
    except _conversion_errors():
        if columns is None:
            raise
    return pyarrow.table(_without_unpicked(frame, columns))


def _without_unpicked(frame: Any, picks: list[str]) -> Any:
    """Blank the other columns of a pandas frame. They keep their places, and get a refused type."""
    pandas, frame, labels = sys.modules["pandas"], frame.copy(deep=False), list(frame.columns)
    levels = [frame.index.get_level_values(n) for n in range(frame.index.nlevels)]
    level_names = [
        f"__index_level_{n}__" if x.name is None else x.name for n, x in enumerate(levels)
    ]
    picked = _find_places([str(name) for name in labels + level_names], picks)
    for place, label in enumerate(frame.columns):
        if place not in picked:
            frame.isetitem(place, pandas.NaT)
            if label in labels[:place]:
                labels[place] = f"{label} {place + 1}"
    if not isinstance(frame.index, pandas.RangeIndex):
        blank = pandas.DatetimeIndex([pandas.NaT]).repeat(len(frame))
        frame = frame.set_index(
            [x if n in picked else blank.rename(x.name) for n, x in enumerate(levels, len(labels))]
        )
    frame.columns = labels
    return frame


def _find_places(names: list[str], picks: list[str]) -> set[int]:
    """Pick as the program does: by the exact name, or else in any case, or else by number."""
    places: set[int] = set()
    for pick in picks:
        places.update(
            [n for n, name in enumerate(names) if name == pick]
            or [n for n, name in enumerate(names) if name.casefold() == pick.casefold()]
            or [n for n in range(len(names)) if str(n + 1) == pick]
        )
    return places


def _is_a(frame: object, library: str, kind: str = "DataFrame") -> bool:
    return isinstance(frame, getattr(sys.modules.get(library), kind, ()))


def _batch_rows(rows: int, size: int) -> int:
    return max(rows * _BATCH_BYTES // max(size, 1), 1)


def _prepared_in_polars(frame: Any) -> Any:
    """Cut the frame into batches. Arrow lacks objects and 128-bit ints: they get a refused type."""
    polars = sys.modules["polars"]
    odd = [name for name, kind in frame.schema.items() if str(kind).endswith(("Int128", "Object"))]
    frame = frame.with_columns(polars.lit(None, polars.Date).alias(name) for name in odd)
    step = _batch_rows(frame.height, frame.estimated_size())
    return polars.concat([*frame.iter_slices(step)] or [frame], rechunk=False)


def _write_batches(batches: Any, sink: IO[bytes]) -> None:
    """Write the stream's end only after its last row, since the program takes that as proof."""
    pyarrow = import_arrow()
    # Each slice of a view would carry all its text along.
    plain = {"string_view": pyarrow.large_string(), "binary_view": pyarrow.large_binary()}
    fields = [f.with_type(plain.get(str(f.type), f.type)) for f in batches.schema]
    schema = pyarrow.schema(fields, batches.schema.metadata)
    writer = pyarrow.ipc.new_stream(sink, schema)
    for batch in batches if schema == batches.schema else batches.cast(schema):
        step = _batch_rows(batch.num_rows, batch.nbytes)
        for start in range(0, batch.num_rows, step):
            writer.write_batch(batch.slice(start, step))
    writer.close()


def _repeat(write: Callable[[Any], object], sink: IO[bytes]) -> NoReturn:
    chunks = _Chunks(sink)
    while True:
        try:
            write(chunks)
        finally:
            if chunks.error is not None:  # Polars would wrap it, even a KeyboardInterrupt
                raise chunks.error from None
        sink.write(b"0\r\n")
        sink.flush()


class _Chunks(io.RawIOBase):
    """Frames what is written as HTTP does, so the program can tell one repeat from the next."""

    def __init__(self, sink: IO[bytes]) -> None:
        self._sink = sink
        self.error: BaseException | None = None

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        try:
            if size := memoryview(data).nbytes:
                self._sink.writelines([b"%x\r\n" % size, data, b"\r\n"])
        except BaseException as error:
            self.error = error
            raise
        return size
