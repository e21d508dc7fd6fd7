"""Runs a function in a new interpreter, with copies of the variables that it uses.

Unlike multiprocessing's "spawn", this runs no script again and imports none of the program's own
modules. So the script needs no guard, and no variable silently has its default value.
"""

from __future__ import annotations

import decimal
import io
import os
import pickle
import site
import subprocess
import sys
import sysconfig
import warnings
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from types import ModuleType
from typing import Any

import cloudpickle

from ..errors import Invalid
from . import child, generators, inheritance
from .child import Ends, Task
from .queue import temporary_file

_START = f"import sys; sys.path[:] = sys.argv[2:]; import {__name__} as fresh; fresh.main()"
_IMPORT_FACTS = "__builtins__", "__loader__", "__spec__"


class Parcel:
    """What a new interpreter needs. Make it on the caller's thread, whose settings it takes."""

    def __init__(self, task: Task) -> None:
        own = {name: module for name, module in sys.modules.copy().items() if _is_own(name, module)}
        numpy = sys.modules.get("numpy")
        settings = decimal.getcontext(), numpy and (numpy.geterr(), numpy.get_printoptions())
        variables = {name: _portable_variables(module, own) for name, module in own.items()}
        try:
            contents = _pickle((task, variables, settings, warnings.filters), own)
        except Exception as error:
            raise Invalid(
                "Polars does not work in a forked process, and the function cannot be sent to a "
                f"new one ({error}); let the function make that object itself"
            ) from None
        self.file = open(temporary_file(), "wb")  # noqa: SIM115
        pickle.dump((sys.argv, list(own), contents), self.file)
        self.file.flush()


class Fresh:
    """A child in a new interpreter, as the supervisor sees it."""

    def __init__(self, parcel: Parcel, ends: Ends) -> None:
        supervisor_gone, lifeline = os.pipe()
        self._lifeline = Connection(lifeline)
        with Connection(supervisor_gone):
            files = parcel.file.fileno(), generators.claims_file()
            descriptors = [supervisor_gone, *files, *ends.descriptors]
            numbers = ",".join(map(str, (ends.access.seat, *descriptors)))
            self._process = subprocess.Popen(
                [sys.executable, "-c", _START, numbers, *map(str, sys.path)],
                stdin=subprocess.DEVNULL,
                pass_fds=descriptors,
            )
        self.pid: int | None = self._process.pid

    @property
    def exitcode(self) -> int | None:
        return self._process.poll()


def main() -> None:
    seat, supervisor_gone, parcel, claims, *descriptors = map(int, sys.argv[1].split(","))
    ends = Ends.adopt(seat, descriptors)
    for descriptor in supervisor_gone, claims:
        os.set_inheritable(descriptor, False)
    with open(f"/proc/self/fd/{parcel}", "rb") as opened:
        sys.argv, own, contents = pickle.load(opened)
    os.close(parcel)
    sys.modules.update({name: ModuleType(name) for name in own})
    unpickler = _Unpickler(io.BytesIO(contents))
    task, variables, (context, numpy_settings), filters = unpickler.load()
    for name in own:
        vars(sys.modules[name]).update(variables[name])
    decimal.setcontext(context)
    if numpy_settings:
        import numpy

        numpy.seterr(**numpy_settings[0])
        numpy.set_printoptions(**numpy_settings[1])
    generators.guard(unpickler.load(), inheritance.instances(*generators.kinds()), claims)
    generators.enter_child(is_alone=True, keeps_globals=False)
    warnings.resetwarnings()
    vars(warnings)["filters"].extend(filters)
    child.main(task, ends, supervisor_gone)


def _is_own(name: str, module: object) -> bool:
    """Return whether a module is a part of the program, and not of an installed library."""
    facts = vars(module) if type(module) is ModuleType else {}
    file = facts.get("__file__") or ""
    libraries = sysconfig.get_path("stdlib"), site.getusersitepackages(), *site.getsitepackages()
    return (
        file.endswith(".py")
        and facts["__name__"] == name
        and name.partition(".")[0] not in ("__main__", "shardline")
        and not file.startswith(libraries)
        and f"{os.sep}site-packages{os.sep}" not in file
    )


def _portable_variables(module: ModuleType, own: dict[str, ModuleType]) -> dict[str, object]:
    """Leave out what cannot be pickled. A job that needs it fails with its name."""
    portable = {}
    for name, value in vars(module).copy().items():
        if name not in _IMPORT_FACTS:
            with suppress(Exception):
                _pickle(value, own)
                portable[name] = value
    return portable


def _pickle(value: object, own: dict[str, ModuleType]) -> bytes:
    """Return two pickles: the value, and the offers of the random generators in it."""
    by_reference = own.keys() - cloudpickle.list_registry_pickle_by_value()
    for name in by_reference:
        cloudpickle.register_pickle_by_value(own[name])
    try:
        with _whole_molecules():
            pickler = _Pickler(pickled := io.BytesIO(), own)
            pickler.dump(value)
            pickler.dump(generators.offer(pickler.random_parts))
    finally:
        for name in by_reference:
            cloudpickle.unregister_pickle_by_value(own[name])
    return pickled.getvalue()


@contextmanager
def _whole_molecules() -> Iterator[None]:
    """By default RDKit pickles no properties, and rounds coordinates."""
    if not (chem := sys.modules.get("rdkit.Chem")):
        yield
        return
    before, options = chem.GetDefaultPickleProperties(), chem.PropertyPickleOptions
    chem.SetDefaultPickleProperties(options.AllProps | options.CoordsAsDouble)
    try:
        yield
    finally:
        chem.SetDefaultPickleProperties(before)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Keeps each of the program's modules and the globals of its functions one namespace."""

    def __init__(self, file: io.BytesIO, own: dict[str, ModuleType]) -> None:
        super().__init__(file)
        self.random_parts: list[object] = []
        self._random_kinds = generators.kinds()
        self._names: dict[int, tuple[str, bool]] = {}
        for name, module in own.items():
            stand_in = self.globals_ref[id(vars(module))] = {"__name__": name}
            self._names |= {id(module): (name, False), id(stand_in): (name, True)}

    def persistent_id(self, value: object) -> tuple[str, bool] | None:
        if issubclass(type(value), self._random_kinds):
            self.random_parts.append(value)
        return self._names.get(id(value))


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, key: Any) -> object:
        name, is_namespace = key
        return vars(sys.modules[name]) if is_namespace else sys.modules[name]
