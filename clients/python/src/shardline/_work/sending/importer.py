"""Imports the program's modules from the program's text, and its script up to the guard.

Every child runs those statements again. So it refuses the ones that would repeat a write to the
space, would change or remove a file, or would run another program for its effect.
"""

from __future__ import annotations

import linecache
import os
import sys
import threading
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from importlib import import_module
from importlib.machinery import ModuleSpec, SourceFileLoader
from importlib.util import spec_from_file_location
from types import CodeType, ModuleType
from typing import Any

from ..._transport import wire
from ...errors import Invalid
from .. import refusals
from . import text
from .program import MAIN, Source, received

_EVENTS = {"open", "os.mkdir", "os.remove", "shutil.rmtree", "subprocess.Popen", wire.AUDIT_EVENT}
_HARMLESS_REQUESTS = wire.READS | {wire.PING}
_HARMLESS_COMMANDS = {"bags", "space.create", "space.list", "status"}
_GUARD = 'move it under `if __name__ == "__main__":`, or into setup='

# The threads that are importing, and what they have created, which is theirs to remove.
_importing: set[int] = set()
_created: list[str] = []


class ImportFailed(Exception):
    """One of the program's own statements has raised."""


class _Loader(SourceFileLoader):
    def get_source(self, name: str) -> str:
        return received[name].text

    def get_code(self, name: str) -> CodeType:
        return _compile(received[name])

    def exec_module(self, module: ModuleType) -> None:
        with _watched():
            super().exec_module(module)


class _Finder:
    @staticmethod
    def find_spec(name: str, *_: object) -> ModuleSpec | None:
        if name not in received:
            return None
        path = received[name].path
        return spec_from_file_location(name, path, loader=_Loader(name, path))


def _compile(source: Source) -> CodeType:
    for deed, line in text.read(source.text).deeds:
        _refuse(deed, f", at line {line} of {source.path}")
    lines = source.text.splitlines(keepends=True)
    linecache.cache[source.path] = len(source.text), None, lines, source.path
    return compile(source.text, source.path, "exec", dont_inherit=True)


def begin() -> None:
    """Give this process a `__main__` for the program, in place of the one that started it."""
    sys.meta_path.insert(0, _Finder)
    sys.modules[MAIN] = ModuleType(MAIN)


def load(name: str) -> None:
    try:
        if name != MAIN:
            import_module(name)
            return
        main, script = sys.modules[MAIN], received[MAIN]
        main.__file__, main.__package__ = script.path, script.package
        with _watched():
            exec(_compile(script), vars(main))
    except Invalid:
        raise
    except BaseException as error:
        raise ImportFailed(
            f"a child could not import {'the script' if name == MAIN else name} "
            f"({type(error).__name__}: {error}{_where(traceback.walk_tb(error.__traceback__))}); "
            f"if that must run only once, {_GUARD}"
        ) from error


def _where(frames: Any) -> str:
    """Name the last of these frames that is in the top level of one of the program's modules."""
    places = [
        f", at line {line} of {frame.f_code.co_filename}"
        for frame, line in frames
        if frame.f_code.co_name == "<module>" and frame.f_globals.get("__name__") in received
    ]
    return places[-1] if places else ""


@contextmanager
def _watched() -> Iterator[None]:
    _add_hook()
    if (thread := threading.get_ident()) in _importing:
        yield
        return
    _importing.add(thread)
    try:
        yield
    finally:
        _importing.remove(thread)


@cache
def _add_hook() -> None:
    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if _importing and event in _EVENTS and (deed := _deed(event, arguments)):
            _refuse_in_own_module(deed)

    sys.addaudithook(hook)


def _deed(event: str, arguments: tuple[Any, ...]) -> str:
    """Return what an event does that no child may repeat, if it does."""
    if event == wire.AUDIT_EVENT:
        op, name = arguments[0].get("op"), arguments[0].get("name")
        is_harmless = op in _HARMLESS_REQUESTS or (op == wire.ADMIN and name in _HARMLESS_COMMANDS)
        return "" if is_harmless else "changes the space"
    if event == "subprocess.Popen":
        command = [arguments[1]] if isinstance(arguments[1], (str, bytes)) else arguments[1]
        name, *words = map(os.fsdecode, command)
        only_reads = words[:1] == ["export"] and "--drain" not in words
        is_ours = os.path.basename(name) == "shardline" or name == os.getenv("SHARDLINE_BIN")
        return "changes the space" if is_ours and not only_reads else ""
    if isinstance(arguments[0], int) or (event == "os.remove" and arguments[1] not in (None, -1)):
        return ""
    path = os.path.abspath(os.fsdecode(arguments[0]))
    if any(f"{path}/".startswith(each) for each in _created):
        return ""
    if event == "os.mkdir" or (event == "open" and arguments[2] & os.O_EXCL):
        _created.extend([] if os.path.exists(path) else [f"{path}/"])
        return ""
    if event != "open":
        return f"removes {path}"
    is_file = os.path.isfile(path) or not os.path.exists(path)
    return f"overwrites {path}" if arguments[2] & os.O_TRUNC and is_file else ""


def _refuse_in_own_module(deed: str) -> None:
    """What a library does as it is imported is its own affair."""
    frames = [
        each
        for each in traceback.walk_stack(sys._getframe())
        if each[0].f_code.co_name == "<module>"
    ]
    if where := _where(frames[:1]):
        _refuse(deed, where)


def _refuse(deed: str, where: str) -> None:
    refusals.refuse(f"the program {deed}{where}, which each child would do again; {_GUARD}")
