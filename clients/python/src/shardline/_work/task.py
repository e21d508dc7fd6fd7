"""What every child of one `space.work` does, and the file in which that reaches them."""

from __future__ import annotations

import mmap
import os
import pickle
import random
import re
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from importlib import import_module
from operator import attrgetter
from typing import IO, Any, NamedTuple

from .._libraries import if_imported
from ..errors import Invalid
from . import randomness
from .batch import WorkBatch
from .by_value.unsent import REMEDY
from .imports import after_import
from .job import WorkJob

Function = Callable[[WorkJob], object] | Callable[[WorkBatch], object] | str
Setup = Callable[[], object] | str | None

MUST_NOT_YIELD = "the function must not yield or return a generator; give results to job.out"
_NAME = re.compile(r"\w+(\.\w+)*:\w+(\.\w+)*")


class NotLoaded(Exception):
    """A child cannot find or rebuild what it was sent."""


class Task(NamedTuple):
    function: Callable[[Any], object]
    setup: Callable[[], object]
    seeds: randomness.LostSeeds


@contextmanager
def pack(function: Function, setup: Setup, replaced: Iterable[str]) -> Iterator[IO[bytes]]:
    """Give a file with the task. Call this on the caller's thread, whose settings it takes.

    The worker has other values of the replaced environment variables, and a child gets ours back.
    """
    _check(function, setup)
    is_copied = callable(function) or callable(setup)
    variables = {name: os.environ.get(name) for name in replaced}
    seeded = randomness.seeded_by_program() if callable(function) else set()
    multiprocessing = if_imported("multiprocessing")
    authkey = multiprocessing and bytes(multiprocessing.current_process().authkey)
    with _nameless_file() as file:
        pickle.dump((sys.argv, variables, authkey, is_copied), file)
        if is_copied:
            from .by_value.pickler import dump, survey

            changes = survey(function)
            # This finds a seed from before this package was imported.
            if callable(function) and changes.calls(random.seed):
                seeded.add("random")
            pickle.dump(seeded, file)
            dump(function, setup, changes, file)
        else:
            pickle.dump(seeded, file)
            pickle.dump((function, setup), file)
        file.flush()
        yield file


def unpack(descriptor: int) -> Task:
    # All children share the file's position, and each map has its own.
    with mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ) as file:
        os.close(descriptor)
        sys.argv[:], variables, authkey, is_copied = pickle.load(file)
        for name, value in variables.items():
            if value is None:
                os.environ.pop(name, None)
            else:
                os.environ[name] = value
        randomness.seed_anew()
        seeds = randomness.LostSeeds(pickle.load(file))
        if authkey:  # It lets a job use the program's `multiprocessing.Manager`.
            after_import(
                "multiprocessing", lambda m: setattr(m.current_process(), "authkey", authkey)
            )
        if is_copied:
            from .by_value.rebuild import load

            try:
                function, setup = load(file)
            except Exception as error:
                raise NotLoaded(
                    f"the function or one of its variables cannot be rebuilt in a new process "
                    f"({type(error).__name__}: {error}); {REMEDY}"
                ) from None
        else:
            function, setup = pickle.load(file)
    function, setup = _resolve(function), (lambda: None) if setup is None else _resolve(setup)
    seeds.begin()
    return Task(function, setup, seeds)


def _check(function: Function, setup: Setup) -> None:
    import inspect

    if not _is_function(function):
        raise Invalid(
            f'work takes a function or "module:function" first, and then the pattern, '
            f"not {function!r}"
        )
    if setup is not None and not _is_function(setup):
        raise Invalid(f'setup must be a function or "module:function", not {setup!r:.200}')
    if inspect.isgeneratorfunction(function) or inspect.isasyncgenfunction(function):
        raise Invalid(MUST_NOT_YIELD)
    if any(isinstance(each, str) and each.startswith("__main__:") for each in (function, setup)):
        raise Invalid("a child cannot import __main__; pass the function itself, not its name")


def _is_function(given: object) -> bool:
    return callable(given) or (isinstance(given, str) and bool(_NAME.fullmatch(given)))


def _resolve(function: Any) -> Any:
    if not isinstance(function, str):
        return function
    module, _, name = function.partition(":")
    try:
        imported = import_module(module)
    except ModuleNotFoundError as error:
        if not f"{module}.".startswith(f"{error.name}."):
            raise
        raise NotLoaded(f"{function!r} was not found: {error} is on sys.path") from None
    try:
        found = attrgetter(name)(imported)
    except AttributeError as error:
        raise NotLoaded(f"{function!r} was not found: {error}") from None
    if not callable(found):
        raise NotLoaded(f"{function!r} is a {type(found).__name__}, not a function")
    return found


def _nameless_file() -> IO[bytes]:
    """Prefer memory, since the task may hold a token and the temporary folder may be full."""
    if hasattr(os, "memfd_create"):
        return open(os.memfd_create("shardline-task"), "wb")
    import tempfile

    return tempfile.TemporaryFile()
