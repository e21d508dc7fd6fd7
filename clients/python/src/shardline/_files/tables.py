"""`Space.load`, `table` and `drain`, which run `shardline load` and `shardline export`."""

from __future__ import annotations

import csv
import io
import json
import math
import os
import re
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import islice
from typing import IO, TYPE_CHECKING, Any

from .._log import warn
from .._requests import schedule
from .._requests.fields import as_fields, as_value, lists_values
from .._requests.operations import Fields, Loaded, check_name
from .._transport.call import seconds
from ..errors import Invalid, InvalidField, ScanLost, ShardlineError
from .frames import import_arrow, is_in_memory, is_labelled, write_frame
from .own_files import flush_own_files, open_for_writing, path_of_finished
from .program import Command as Command
from .program import Feed, duration, field_to_json, kind_name, pattern_from_json, pattern_to_json

if TYPE_CHECKING:
    import pyarrow

Source = str | os.PathLike[str] | IO[Any] | Iterable[Fields] | Iterable[Mapping[str, object]] | Any
"""A path or a list of them, a finished file, rows, or anything with Arrow's stream interface."""

_LAYOUT = ("format", "encoding", "delimiter", "decimal", "header", "notes", "partitions", "skip")
# The flags that the program's messages name, in the form of arguments.
_ARGUMENTS = {
    **{name: f"{name}=" for name in (*_LAYOUT, "columns", "types", "names")},
    **{name: f"{name}=True" for name in ("again", "number", "header", "verbatim")},
    "file-by-file": "file_by_file=True",
    "forget-priorities": "forget_priorities=True",
    "from-row": "from_row=",
    "no-header": "header=False",
    "as": "name=",
}
_FLAG = re.compile(rf"(?<!\S)--({'|'.join(_ARGUMENTS)})\b(?: (skip|load|job|csv)\b)?")
_PATTERN = re.compile(r"[*?[{]")
_URL = re.compile(r"\w[^/]*:/")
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
    if unknown := layout.keys() - {*_LAYOUT, "from_row"}:
        raise TypeError(f"load() got an unexpected keyword argument {min(unknown)!r}")
    if not isinstance(header := layout.get("header"), (bool, type(None))):
        # In pandas, 0 means that the first row is the header. The program would read it as False.
        raise Invalid(f"header must be True or False, not {header!r}; skip= leaves out lines above")
    types = options["types"]
    flags = {
        "as": None if name is None else check_name("name", name),
        "number": bool(options["number"]),
        "again": bool(options["again"]),
        "file-by-file": bool(options["file_by_file"]),
        "columns": _listed("columns", options["columns"]),
        "types": _listed("types", types and list(map(kind_name, types))),
        "priority": schedule.check_priority(priority),
        "delay": f"{schedule.delay_millis(delay)}ms",
        **{name.replace("_", "-"): value for name, value in layout.items()},
    }
    return ["load", "--json", *_as_flags(flags)]


def _as_flags(values: Mapping[str, object]) -> list[str]:
    return [f"--{name}={value}" for name, value in values.items() if value is not None]


def load(command: Command, source: Source, arguments: list[str]) -> Loaded:
    feed: Feed | None = None
    advice = ""
    is_frame = hasattr(source, "__arrow_c_stream__") or hasattr(source, "to_parquet")
    is_finished = not is_frame and hasattr(source, "fileno")
    if is_finished:
        source = path_of_finished(source)
    if paths := _paths_of(source):
        arguments, advice = [*arguments, *paths], _hand_over(command, paths, is_finished)
    elif is_frame:
        feed = partial(write_frame, source, _columns_in(arguments))
        arguments = [*arguments, "--format=arrow"]
        command.variables["SHARDLINE_REPEATED_INPUT"] = "1" if is_in_memory(source) else ""
    elif isinstance(source, Iterable) and not isinstance(source, (bytes, Mapping)):
        feed = partial(_write_rows, source)
        arguments = [*arguments, "--format=jsonl", "--notes=load"]
    else:
        raise Invalid(
            f"load takes a path, a file, a data frame or rows, not {type(source).__name__}"
        )
    try:
        with command.run(arguments, feed) as (output, _):
            reports = list(map(json.loads, output))
    except ShardlineError as error:
        error.args = (
            _in_python_terms(str(error)) + (advice if "no line end" in str(error) else ""),
        )
        raise
    return _summed_up(reports)


def _columns_in(arguments: list[str]) -> list[str] | None:
    flag = "--columns="
    lists = (each.removeprefix(flag) for each in arguments if each.startswith(flag))
    return next(csv.reader(lists), None)


def _paths_of(source: Source) -> list[str]:
    """Return the files, folders or patterns that source names, or none if it has rows itself."""
    if isinstance(source, (str, os.PathLike)):
        source = [source]
    elif not (isinstance(source, (list, tuple)) and source and _is_path(source[0])):
        return []
    return [_as_argument_path(os.path.expanduser(path)) for path in source]


def _as_argument_path(path: str) -> str:
    """Keep a local path from being read as a flag. The program decides what to do with a URL."""
    if _URL.match(path):
        return path
    if not _PATTERN.search(path):
        os.stat(path)  # for Python's own FileNotFoundError
    # Unlike abspath, this keeps a `..`, which leads elsewhere after a symbolic link.
    return os.path.join(os.curdir, path)


def _is_path(first: object) -> bool:
    """A list of other strings is more likely meant as rows, and gets their error."""
    if isinstance(first, str):
        return os.path.exists(first) or bool(_URL.match(first))
    return isinstance(first, os.PathLike)


def _hand_over(command: Command, paths: list[str], is_finished: bool) -> str:
    """Flush the files that this program writes, and return the advice for a held-back row."""
    own = open_for_writing(paths)
    if (own and flush_own_files(own)) or is_finished:
        command.variables["SHARDLINE_FINISHED_WRITER"] = str(os.getpid())
    elif own:
        return "; if this program has finished the file, pass the file object and not its name"
    return ""


def _summed_up(reports: list[dict[str, Any]]) -> Loaded:
    """Add up what the program has said of each file, and log its notes."""
    pattern = next((report["pattern"] for report in reports if report["pattern"]), ())
    rows, earlier = (sum(report[key] for report in reports) for key in ("rows", "already_loaded"))
    notes = [f"{report['file']}: {note}" for report in reports for note in report["notes"]]
    if earlier == rows:
        files = reports[0]["file"] + (f" and {len(reports) - 1} more" if reports[1:] else "")
        notes.append(
            f"{files}: was loaded before, so nothing was written; --again loads it anew"
            if rows
            else f"{files}: there are no rows to load"
        )
    for note in notes:
        warn(_in_python_terms(note))
    return Loaded(pattern_from_json(pattern), rows, earlier)


def drain_arguments(
    pattern: Fields,
    to: str | os.PathLike[str],
    names: Sequence[str] | None,
    follow: bool,
    every: float | None,
    forget_priorities: bool,
) -> list[str]:
    path = os.path.expanduser(to)
    # A Path drops the slash by which the program knows a new folder.
    if follow or not (os.path.splitext(path)[1] or os.path.exists(path)):
        path = os.path.join(path, "")
    flags = {
        "output": path,
        "names": _listed("names", names),
        "follow": bool(follow),
        "every": None if every is None else duration(seconds("every", every)),
        "forget-priorities": bool(forget_priorities),
    }
    return ["export", "--drain", "--json", *_as_flags(flags), pattern_to_json(pattern)]


def value_arguments(
    folder: str | os.PathLike[str] | None, fields: Sequence[int] | None
) -> list[str]:
    path = None if folder is None else os.path.expanduser(folder)
    return _as_flags({"values": path, "value-fields": _listed("value_fields", fields)})


def drain(command: Command, arguments: list[str]) -> int:
    try:
        with command.run(arguments) as (output, notes):
            count: int = json.load(output)["tuples"]
    except ShardlineError as error:
        error.args = (_in_python_terms(str(error)),)
        raise
    for note in notes:
        warn(note.removeprefix("shardline: "))
    return count


def ranking_arguments(top: int | None, field: int | None, lowest: bool) -> list[str]:
    if top is None and (field is not None or lowest):
        raise Invalid("field and lowest need top")
    flags = {"top": top, "by": field, "lowest": lowest or None}
    return [f"--{name}={value}" for name, value in flags.items() if value is not None]


def table(
    command: Command, pattern: Fields, names: Sequence[str] | None, ranking: list[str]
) -> pyarrow.Table:
    ipc = import_arrow().ipc
    if names is not None and (
        isinstance(names, str) or {len(names), len(set(names))} != {len(pattern)}
    ):
        raise Invalid(f"names needs {len(pattern)} different names, one for each field")
    arguments = ["export", "--format=arrow", *ranking, pattern_to_json(pattern)]
    for tries in range(1, _SCAN_TRIES + 1):
        try:
            found, notes = command.read(arguments, lambda rows: ipc.open_stream(rows).read_all())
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


def _write_rows(rows: Iterable[Any], sink: IO[bytes]) -> None:
    """Write JSON Lines inside gzip, whose end tells the program that no row is missing."""
    zipper = zlib.compressobj(level=0, wbits=_GZIP_BITS)
    encode = json.JSONEncoder(separators=(",", ":"), allow_nan=False).encode
    numbered = enumerate(_in_one_form(rows), 1)
    sink.write(zipper.flush(zlib.Z_SYNC_FLUSH))
    while lines := [_line(encode, *each) for each in islice(numbered, _ROWS_AT_ONCE)]:
        sink.write(zipper.compress(("\n".join(lines) + "\n").encode()))
    sink.write(zipper.flush())


def _in_one_form(rows: Iterable[Any]) -> Iterator[Any]:
    """Let pandas Series mix with sequences, whose order is that of the first Series."""
    labels: list[object] = []
    has_names = False
    for number, row in enumerate(rows):
        if type(row) is not tuple and is_labelled(row):
            labels, has_names = labels or list(row.index), has_names or number == 0
            if not has_names and row.index.is_unique and set(row.index) == set(labels):
                yield [row.iloc[row.index.get_loc(label)] for label in labels]
                continue
        elif has_names and lists_values(row) and len(cells := tuple(row)) == len(labels):
            yield dict(zip(labels, cells, strict=True))
            continue
        yield row


def _line(encode: Callable[[object], str], number: int, row: Any) -> str:
    try:
        if isinstance(row, Mapping):
            return encode(_by_label(row, row.values()))
        if is_labelled(row):
            return encode(_by_label(row.index, row))
        return encode(_cells(as_fields(row)))
    except InvalidField as error:
        raise InvalidField(f"row {number}: {error}") from None


def _by_label(labels: Iterable[object], values: Iterable[object]) -> dict[str, object]:
    cells = _cells(values)
    row = dict(zip(map(str, labels), cells, strict=True))
    if len(row) < len(cells):
        raise InvalidField("two of its cells have the same label")
    return row


def _cells(row: Iterable[object]) -> list[object]:
    return [cell if type(cell) is str else _cell(place, cell) for place, cell in enumerate(row)]


def _cell(place: int, cell: object) -> object:
    """None is a missing value, as an empty cell of a file is. So is NaN, as it is in pandas."""
    value = None if cell is None else as_value(place, cell)
    return None if isinstance(value, float) and math.isnan(value) else field_to_json(value)
