"""`Space.load` and `Space.table`, which run `shardline load` and `shardline export`."""

from __future__ import annotations

import csv
import io
import json
import os
import re
import sys
import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from itertools import islice
from typing import IO, TYPE_CHECKING, Any

from .._log import warn
from .._requests import schedule
from .._requests.fields import as_fields, as_value
from .._requests.operations import Fields, Loaded, check_name
from ..errors import Invalid, InvalidField, ScanLost, ShardlineError
from .own_files import flush_own_files, is_open_for_writing, path_of_finished
from .program import Command as Command
from .program import Feed, field_to_json, kind_name, pattern_from_json, pattern_to_json

if TYPE_CHECKING:
    import pyarrow

Source = str | os.PathLike[str] | IO[Any] | Iterable[Fields] | Iterable[Mapping[str, object]] | Any
"""A path, a finished file, rows, or anything with Arrow's stream interface, like a data frame."""

_LAYOUT = ("format", "encoding", "delimiter", "decimal", "header", "notes", "partitions", "skip")
# The flags that the program's messages name, in the form of arguments.
_ARGUMENTS = {
    **{name: f"{name}=" for name in (*_LAYOUT, "columns", "types", "names")},
    **{name: f"{name}=True" for name in ("again", "number", "header")},
    "no-header": "header=False",
    "as": "name=",
}
_FLAG = re.compile(rf"(?<!\S)--({'|'.join(_ARGUMENTS)})\b(?: (skip|load|job|csv)\b)?")
_ROWS_AT_ONCE = 4096
_GZIP_BITS = 31
_SCAN_TRIES = 5


def load_arguments(
    name: str | None,
    options: Mapping[str, Any],
    priority: int,
    delay: float,
    layout: Mapping[str, object],
) -> list[str]:
    if unknown := layout.keys() - _LAYOUT:
        raise TypeError(f"load() got an unexpected keyword argument {min(unknown)!r}")
    if not isinstance(header := layout.get("header"), (bool, type(None))):
        # In pandas, 0 means that the first row is the header. The program would read it as False.
        raise Invalid(f"header must be True or False, not {header!r}; skip= leaves out lines above")
    types = options["types"]
    flags = {
        "as": None if name is None else check_name("name", name),
        "number": bool(options["number"]),
        "again": bool(options["again"]),
        "columns": _listed("columns", options["columns"]),
        "types": _listed("types", types and list(map(kind_name, types))),
        "priority": schedule.check_priority(priority),
        "delay": f"{schedule.delay_millis(delay)}ms",
        **layout,
    }
    return ["load", "--json", *(f"--{k}={v}" for k, v in flags.items() if v is not None)]


def load(command: Command, source: Source, arguments: list[str]) -> Loaded:
    feed: Feed | None = None
    advice = ""
    is_frame = hasattr(source, "__arrow_c_stream__") or hasattr(source, "to_parquet")
    is_finished = not is_frame and hasattr(source, "fileno")
    if is_finished:
        source = path_of_finished(source)
    if isinstance(source, (str, os.PathLike)):
        # Unlike abspath, this keeps a `..`, which leads elsewhere after a symbolic link.
        path = os.path.expanduser(source)
        path = path if os.path.isabs(path) else os.path.join(os.getcwd(), path)
        os.stat(path)  # for Python's own FileNotFoundError
        arguments = [*arguments, path]
        if flush_own_files(path) or is_finished:
            command.variables["SHARDLINE_FINISHED_WRITER"] = str(os.getpid())
        elif is_open_for_writing(path):
            advice = (
                "; if this program has finished the file, pass the file object and not its name"
            )
    elif is_frame:
        feed, arguments = partial(_write_frame, source), [*arguments, "--format=parquet"]
    elif isinstance(source, Iterable) and not isinstance(source, (bytes, Mapping)):
        feed = partial(_write_rows, source)
        arguments = [*arguments, "--format=jsonl", "--notes=load"]
    else:
        raise Invalid(
            f"load takes a path, a file, a data frame or rows, not {type(source).__name__}"
        )
    try:
        with command.run(arguments, feed) as (output, _):
            report = json.load(output)
    except ShardlineError as error:
        error.args = (
            _in_python_terms(str(error)) + (advice if "no line end" in str(error) else ""),
        )
        raise
    loaded = Loaded(
        pattern_from_json(report["pattern"] or ()), report["rows"], report["already_loaded"]
    )
    notes = report["notes"]
    if loaded.already_loaded == loaded.rows:
        notes.append(
            "was loaded before, so nothing was written; --again loads it anew"
            if loaded.rows
            else "there are no rows to load"
        )
    for note in notes:
        warn(_in_python_terms(f"{report['file']}: {note}"))
    return loaded


def table(command: Command, pattern: Fields, names: Sequence[str] | None) -> pyarrow.Table:
    parquet = _import_parquet()
    if names is not None and (
        isinstance(names, str) or {len(names), len(set(names))} != {len(pattern)}
    ):
        raise Invalid(f"names needs {len(pattern)} different names, one for each field")
    arguments = ["export", "--format=parquet", pattern_to_json(pattern)]
    for tries in range(1, _SCAN_TRIES + 1):
        try:
            with command.run(arguments) as (output, notes):
                found = parquet.ParquetFile(output).read()
            break
        except ScanLost:
            if tries == _SCAN_TRIES:
                raise
    for note in notes:
        if not note.startswith("shardline: rows have no priority"):  # which matters only to a file
            warn(note.removeprefix("shardline: "))
    return found if names is None else found.rename_columns(list(names))


def _listed(what: str, values: Sequence[object] | None) -> str | None:
    """Return a flag's list, which is a row of CSV."""
    if values is None:
        return None
    if isinstance(values, str) or not len(values):
        raise Invalid(f"{what} must be a list that is not empty, not {values!r}")
    row = io.StringIO()
    csv.writer(row, lineterminator="").writerow(values)
    return row.getvalue()


def _in_python_terms(message: str) -> str:
    message = message.replace("stdin: line ", "row ").replace("stdin: ", "this source: ")
    return _FLAG.sub(_as_argument, message)


def _as_argument(flag: re.Match[str]) -> str:
    return _ARGUMENTS[flag[1]] + (f'"{flag[2]}"' if flag[2] else "")


def _import_parquet() -> Any:
    try:
        import pyarrow.parquet
    except ImportError as error:
        raise ImportError("tables and data frames need pyarrow: pip install pyarrow") from error
    return pyarrow.parquet


def _write_frame(frame: Any, sink: IO[bytes]) -> None:
    """Write Parquet, which the program refuses if it is cut short."""
    if _is_frame_of("polars", frame):  # Polars has types that pyarrow cannot write
        whole = io.BytesIO()
        frame.write_parquet(whole)
        sink.write(whole.getbuffer())
        return
    parquet = _import_parquet()
    import pyarrow

    try:
        if _is_frame_of("pandas", frame):  # a pandas index is a column only if it has a name
            frame = frame.reset_index(drop=all(name is None for name in frame.index.names))
        parquet.write_table(pyarrow.table(frame), sink)
    except pyarrow.ArrowException as error:
        raise Invalid(f"this {type(frame).__name__} is not a table of fields: {error}") from None


def _is_frame_of(library: str, frame: object) -> bool:
    return library in sys.modules and isinstance(frame, sys.modules[library].DataFrame)


def _write_rows(rows: Iterable[Any], sink: IO[bytes]) -> None:
    """Write JSON Lines inside gzip, whose end tells the program that no row is missing."""
    zipper = zlib.compressobj(level=0, wbits=_GZIP_BITS)
    encode = json.JSONEncoder(separators=(",", ":"), allow_nan=False).encode
    numbered = enumerate(rows, 1)
    sink.write(zipper.flush(zlib.Z_SYNC_FLUSH))
    while lines := [_line(encode, *each) for each in islice(numbered, _ROWS_AT_ONCE)]:
        sink.write(zipper.compress(("\n".join(lines) + "\n").encode()))
    sink.write(zipper.flush())


def _line(encode: Callable[[object], str], number: int, row: Any) -> str:
    try:
        if isinstance(row, Mapping):
            return encode(dict(zip(map(str, row), _cells(row.values()), strict=True)))
        return encode(_cells(as_fields(row)))
    except InvalidField as error:
        raise InvalidField(f"row {number}: {error}") from None


def _cells(row: Iterable[object]) -> list[object]:
    """None is a missing value, as an empty cell of a file is."""
    return [
        cell if cell is None or type(cell) is str else field_to_json(as_value(position, cell))
        for position, cell in enumerate(row)
    ]
