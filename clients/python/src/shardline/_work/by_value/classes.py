"""What the copy of a class needs beyond cloudpickle's account of it."""

from __future__ import annotations

from types import FunctionType
from typing import Any

_ARGUMENTS_OF_NEW = {"__getnewargs__", "__getnewargs_ex__"}
_HOOKS = "__hash__", "__setstate__", "__reduce__", "__reduce_ex__", "__abstractmethods__"


def in_order(kind: type, chosen: dict[str, object]) -> dict[str, object]:
    """cloudpickle sorts the attributes, and leaves out those that a base has too."""

    def is_repeated(name: str, value: object) -> bool:
        if name.startswith("__") and not is_method(value):
            return False
        return any(name in vars(base) and vars(base)[name] is value for base in kind.__bases__)

    own = vars(kind).items()
    return {name: each for name, each in own if name in chosen or is_repeated(name, each)} | chosen


def has_hooks(kind: type) -> bool:
    """Return whether the class has a say in how its instances are unpickled."""
    return any(vars(kind).get(name) is not None for name in (*_HOOKS, *_ARGUMENTS_OF_NEW))


def for_hooks(attributes: dict[str, object]) -> dict[str, object]:
    """Leave out what would look for an instance or its state before pickle has made them."""
    later = {"__getattr__", "__getattribute__", "__setattr__", "_abc_impl"}
    if _ARGUMENTS_OF_NEW.isdisjoint(attributes):
        later.add("__new__")
    return {name: each for name, each in attributes.items() if name not in later}


def is_method(value: Any) -> bool:
    if type(value) in (staticmethod, classmethod):
        value = value.__func__
    return type(value.fget if type(value) is property else value) is FunctionType
