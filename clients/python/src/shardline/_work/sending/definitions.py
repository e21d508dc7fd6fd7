"""Reads what a copy needs of a function, a class or a cache, where cloudpickle misses it."""

from __future__ import annotations

import sys
from functools import lru_cache
from importlib import import_module
from types import CodeType, FunctionType, MemberDescriptorType
from typing import Any

from .digests import (
    MISSING,
    Digester,
    is_constant,
)

_FUNCTION_FACTS = "__qualname__", "__module__", "__doc__", "__kwdefaults__"


def is_native(value: object) -> bool:
    """Return whether value cannot be read, as a connection cannot. A child makes its own."""
    (digester := Digester()).of(value)
    return any(each is value for each in digester.unreadable)


def is_changeable_for_objects(entry: tuple[Any, Any, object]) -> bool:
    """Return whether a cache's result is no constant, and is for objects that can be copied."""
    args, keys, value = entry
    if is_constant(value) or is_constant((*args, *keys.values())):
        return False
    (digester := Digester()).of(entry)
    return not digester.unreadable


def bare(function: Any, namespace: dict[str, Any]) -> Any:
    """Return a twin of a function with other global variables, and with annotations at hand."""
    twin = FunctionType(
        function.__code__,
        namespace,
        function.__name__,
        function.__defaults__,
        function.__closure__,
    )
    for name in _FUNCTION_FACTS:
        setattr(twin, name, getattr(function, name))
    twin.__annotations__ = annotations_of(function)
    vars(twin).update(vars(function))
    return twin


def annotations_of(value: Any) -> Any:
    """From Python 3.14 on they are evaluated when they are read, and may name what is missing."""
    if sys.version_info < (3, 14):
        return value.__annotations__
    annotationlib = import_module("annotationlib")
    return annotationlib.get_annotations(value, format=annotationlib.Format.FORWARDREF)


def in_order(kind: type, chosen: dict[str, object]) -> dict[str, object]:
    """cloudpickle sorts a class's attributes, and drops those that a base has too."""
    kept = {
        name: chosen.get(name, value)
        for name, value in vars(kind).items()
        if name in chosen or ((name[:2] != "__" or callable(value)) and _is_inherited(kind, name))
    }
    return {k: v for k, v in (kept | chosen).items() if type(v) is not MemberDescriptorType}


def generated(kind: type) -> dict[str, object]:
    """Return a dataclass's hash and comparison, which work before the rest of it is there."""
    methods = {name: vars(kind).get(name) for name in ("__hash__", "__eq__")}
    codes = [getattr(each, "__code__", None) for each in methods.values()]
    are_generated = all(code and code.co_filename == "<string>" for code in codes)
    return methods if are_generated and "__dataclass_fields__" in vars(kind) else {}


def _is_inherited(kind: type, name: str) -> bool:
    return any(vars(base).get(name, MISSING) is vars(kind)[name] for base in kind.__bases__)


@lru_cache(1 << 12)
def last_line(code: CodeType) -> int:
    inner = [last_line(each) for each in code.co_consts if type(each) is CodeType]
    return max([code.co_firstlineno, *inner, *(line or 0 for _, _, line in code.co_lines())])
