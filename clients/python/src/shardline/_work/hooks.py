"""Hooks into objects of native types, which Python lets nobody change. Only children use these."""

from __future__ import annotations

import ctypes
import gc
import inspect
from collections.abc import Callable
from typing import Any

_Hook = Callable[[object], object]


def watch(
    kind: type,
    name: str,
    on_get: _Hook | None = None,
    on_set: _Hook | None = None,
    wrap: Callable[[Any], Any] | None = None,
) -> None:
    """Call a hook with each instance just before this method or property is got, or set.

    If on_get returns another instance, that one's attribute is got. wrap decorates the method,
    or the property's getter and setter.
    """
    original = inspect.getattr_static(kind, name, None)
    if original is None:
        return

    def get(instance: object) -> object:
        other = on_get and on_get(instance)
        owner = instance if other is None else other
        if wrap is None:
            return original.__get__(owner, kind)
        value = wrap(original.__get__)(owner, kind)
        return wrap(value) if callable(value) else value

    def put(instance: object, value: object) -> None:
        if on_set is not None:
            on_set(instance)
        setter = original.__set__ if wrap is None else wrap(original.__set__)
        setter(instance, value)

    class Watched(property):
        def __get__(self, instance: object, owner: type | None = None) -> object:  # type: ignore[override]
            return original.__get__(None, kind) if instance is None else get(instance)

    (attributes,) = gc.get_referents(vars(kind))
    attributes[name] = Watched(get, put)
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(kind))


def replace_field(holder: object, old: object, new: object) -> None:
    """Make holder refer to new where it refers to old. Neither is ever freed."""
    count = type(holder).__basicsize__ // ctypes.sizeof(ctypes.c_void_p)
    fields = (ctypes.c_void_p * count).from_address(id(holder))
    for index in range(count):
        if fields[index] == id(old):
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(new))
            fields[index] = id(new)
