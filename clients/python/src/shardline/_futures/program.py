"""What a call takes along besides its function and its arguments.

A job's children get every public number and text of every library. A call is stored, and may run on
another machine, so it gets only what the program has changed. The rest may be a secret, or a fact
of this machine, such as whether it has a GPU.
"""

from __future__ import annotations

import io
import operator
import os
import pickle
import random
import sys
import zlib
from collections.abc import Iterator
from contextlib import suppress
from functools import reduce
from inspect import getattr_static
from types import FunctionType
from typing import Any

from .._libraries import if_imported
from .._work import randomness
from .._work.by_value import changes, pickler, settings, unsent
from .._work.by_value.modules import Modules
from . import caller, unpacking
from .patches import Patches

# Its default is the number of this machine's cores.
_OF_THIS_MACHINE = "torch.set_num_threads"
_ALSO_FOR_QUERIES = {"execute", "executemany", "sql", "query"}
# These change only messages, where work runs, or what a call gets with Matplotlib's settings and
# `_FORMATS`.
_CARRIED_SETTERS = (
    r".*\.(set_verbosity\w*|set_log_?level|(en|dis)able_progress_bars?|disable_warnings)"
    r"|.*\.logging\.(en|dis)able_(default_handler|propagation)"
    r"|dask\.config\.set|numexpr\.(utils\.)?set_num_threads|pyarrow\.(lib\.)?set_(cpu|io_thread)_count"
    r"|seaborn\.(.*\.)?set(_theme|_style|_context|_palette)?"
    r"|polars\..*\.set_(tbl_\w+|fmt_str_lengths|fmt_table_cell_list_len|ascii_tables)"
)
# Polars keeps the formats of its tables in the environment.
_FORMATS = "POLARS_FMT_", "POLARS_TABLE_WIDTH"
_HARMLESS = type(None), bool, int, float, complex, FunctionType


class Program:
    """It holds until a module is loaded or a cell is run. Values are read anew for each call."""

    def __init__(self) -> None:
        self._count = len(sys.modules), _cells_run()
        self.modules = Modules((), copies_only_main=False)
        self._identities = self._identify()
        self._names: list[list[str]] = []
        # The functions for which the libraries have been searched, and the places that were found.
        self._searched: set[str] | None = None
        self._places: set[tuple[str, tuple[str, ...]]] = set()
        self._patches = Patches()
        self._state: object = None
        self._header = b""
        # The known settings that hold objects of the program, and so are copied with the call.
        self._entangled: list[settings.Setting] = []

    def _identify(self) -> list[object]:
        """A reload gives a module a new spec."""
        own = self.modules.own
        return [*map(sys.modules.get, own), *[each.get("__spec__") for each in own.values()]]

    def is_current(self) -> bool:
        return self._count == (len(sys.modules), _cells_run()) and all(
            map(operator.is_, self._identities, self._identify())
        )

    def header(self) -> tuple[bytes, list[settings.Setting]]:
        """Return what `unpacking` reads first, and the known settings that it leaves out."""
        if (names := list(map(list, self.modules.own.values()))) != self._names:
            self._changes = changes.Changes(self.modules)
            self._names, self._state = names, None
        known = caller.known_settings()
        known.pop(_OF_THIS_MACHINE, None)
        if not settings.are_equal(self._state, known):
            apart, self._entangled = {}, []
            for key, value in known.items():
                try:
                    apart[key] = _Apart(self.modules).dumps(value)
                except Exception:
                    self._entangled.append(settings.carry((key, value)))
            whole = unpacking.PYTHON, pickler.outline(self.modules), apart
            self._header = unpacking.MARK + zlib.compress(pickle.dumps(whole, 5), 1)
            self._state = known
        return self._header, self._entangled

    def next_seeds(self, series: object) -> dict[str, int]:
        seeded = randomness.seeded_by_program()
        # This finds a seed from before this package was imported.
        if "random" not in seeded and self._changes.calls(random.seed):
            seeded.add("random")
        return randomness.next_seeds(seeded, series)

    def changes_for(self, copied: pickler.Pickler) -> list[settings.Setting]:
        """Return the program's changes to its libraries, for a call of which this is the copy."""
        return [
            *self._assigned(copied),
            *self._found(copied),
            *(settings.handlers_among(copied.copied) if copied.copied else ()),
            *self._lost(copied),
        ]

    def _assigned(self, copied: pickler.Pickler) -> Iterator[settings.Setting]:
        for change in (
            *self._changes.stored(),
            *self._changes.caused(copied.functions, copied.names),
        ):
            package, value = change.package, change.value
            if change.statement.function in copied.functions and change.may_fill_a_cache:
                continue
            is_known = package in sys.stdlib_module_names or package in settings.KNOWN_LIBRARIES
            if is_known or package in copied.names or type(value) in _HARMLESS:
                yield change.setting
            else:  # It may be the key of a service that the call has nothing to do with.
                name = ".".join((change.module, *change.path))
                message = f"{name} was not sent; import {package} in the function to have it sent"
                withheld = pickler.Recipe((unsent.placeholder, (message,)))
                yield change.module, changes.assign, (change.path, withheld)

    def _found(self, copied: pickler.Pickler) -> Iterator[settings.Setting]:
        """Yield the program's functions in libraries. The search is too slow for every call."""
        is_patched = self._patches.may_be_new(
            copied.libraries(), copied.library_classes, copied.names
        )
        if is_patched or self._searched is None or not copied.functions <= self._searched:
            self._searched = copied.functions | (self._searched or set())
            found = settings.variables(self.modules, set(), public=False)
            self._places |= {(each[0], path) for each in found for path in settings.places_of(each)}
        for module, path in sorted(self._places):
            with suppress(KeyError, AttributeError):  # It has been removed again.
                value = reduce(getattr_static, path, sys.modules[module])
                yield module, changes.assign, (path, value)

    def _lost(self, copied: pickler.Pickler) -> Iterator[settings.Setting]:
        names = copied.names
        repeated = (names - _ALSO_FOR_QUERIES) | self._changes.setters_in(copied.functions)
        lost = self._changes.lost(copied.functions, repeated, names, _CARRIED_SETTERS)
        for module, refuse, message in lost:
            package = module.partition(".")[0].lstrip("_")
            if package == "duckdb" and self._changes.only_connects(copied.functions):
                continue
            yield module, refuse if package in names else unpacking.refuse_import, message
        if "polars" in sys.modules:
            formats = {each: os.environ[each] for each in os.environ if each.startswith(_FORMATS)}
            if formats:
                yield "polars", unpacking.set_formats, formats


class _Apart(pickle.Pickler):
    """Pickles a setting by itself, unless it holds a function or a class of the program."""

    def __init__(self, modules: Modules) -> None:
        self._file, self._modules = io.BytesIO(), modules
        super().__init__(self._file)

    def dumps(self, value: object) -> bytes:
        self._whole = value
        self.dump(value)
        return self._file.getvalue()

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, (type, FunctionType)) and value.__module__ in self._modules.own:
            raise pickle.PicklingError
        logging = if_imported("logging")
        if logging and isinstance(value, logging.Formatter) and value is not self._whole:
            return unpacking.if_installed, (_Apart(self._modules).dumps(value),)
        return NotImplemented


def _cells_run() -> int:
    cells = getattr(sys.modules.get("__main__"), "__dict__", {}).get("_ih")
    return len(cells) if type(cells) is list else 0
