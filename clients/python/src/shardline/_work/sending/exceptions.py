"""Copies an exception without its constructor, which pickle would call with the wrong arguments."""

from __future__ import annotations

import copyreg
from types import BuiltinFunctionType, FunctionType
from typing import Any

_PICKLING = "__reduce__", "__reduce_ex__", "__setstate__"
_OS_FIELDS = "errno", "strerror", "filename", "filename2"


def reduce(error: Any) -> tuple[Any, ...] | None:
    """Return None for what is no exception, or is one that pickle gets right."""
    kind = type(error)
    if not issubclass(kind, BaseException) or _has_own(kind, *_PICKLING):
        return None
    return in_parts(error) if _has_own(kind, "__init__", "__new__") else None


def in_parts(error: Any) -> tuple[Any, ...]:
    """Return what `__reduce__` would, whatever the class itself has to say."""
    kind = type(error)
    _, given, *state = _native_base(kind).__reduce__(error)
    if _native_base(kind).__name__.endswith("ExceptionGroup"):
        given = error.message, error.exceptions
    slots = [name for name in vars(copyreg)["_slotnames"](kind) if hasattr(error, name)]
    if isinstance(error, OSError):  # A constructor may have assigned these.
        slots += [name for name in _OS_FIELDS if getattr(error, name) is not None]
    attributes = dict(*state[:1]) | {name: getattr(error, name) for name in slots}
    return make, (kind, given), attributes | {"args": error.args}, None, None, fill


def _has_own(kind: type, *methods: str) -> bool:
    return any(type(getattr(kind, name)) is FunctionType for name in methods)


def _native_base(kind: type) -> Any:
    bases = (each for each in kind.__mro__ if issubclass(each, BaseException))
    native = [each for each in bases if not _has_own(each, "__init__", "__new__", *_PICKLING)]
    # Of several, the largest has the fields, such as the `errno` of an OSError.
    return max((each for each in native if "__init__" in vars(each)), key=lambda c: c.__basicsize__)


def make(kind: type, given: tuple[object, ...]) -> object:
    allocator: Any = kind
    while type(vars(allocator).get("__new__")) is not BuiltinFunctionType:
        allocator = allocator.__base__
    error = allocator.__new__(kind, *given)
    _native_base(kind).__init__(error, *given)
    return error


def fill(error: BaseException, attributes: dict[str, object]) -> None:
    """The class may be frozen, or hide an attribute behind a property."""
    for name, value in attributes.items():
        if isinstance(getattr(type(error), name, None), property):
            vars(error)[name] = value
        else:
            BaseException.__setattr__(error, name, value)
