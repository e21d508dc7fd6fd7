"""Hooks into objects of native types, which Python lets nobody change."""

from __future__ import annotations

import ctypes
import gc
import inspect
from collections.abc import Callable
from typing import Any

_Hook = Callable[[object], object]
# What each class had under a name before `put`, or None if it had nothing of its own.
_originals: dict[tuple[type, str], object] = {}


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
    if original is None or is_hooked(kind, name):
        return

    def get(instance: object) -> object:
        other = on_get and on_get(instance)
        owner = instance if other is None else other
        if wrap is None:
            return original.__get__(owner, kind)
        value = wrap(original.__get__)(owner, kind)
        return wrap(value) if callable(value) else value

    def assign(instance: object, value: object) -> None:
        if on_set is not None:
            on_set(instance)
        setter = original.__set__ if wrap is None else wrap(original.__set__)
        setter(instance, value)

    class Watched(property):
        def __get__(self, instance: object, owner: type | None = None) -> object:  # type: ignore[override]
            return original.__get__(None, kind) if instance is None else get(instance)

    put(kind, name, Watched(get, assign))


def is_hooked(kind: type, name: str) -> bool:
    return (kind, name) in _originals


def put(kind: type, name: str, attribute: object) -> None:
    """Give a class an attribute, until `undo_all`."""
    _originals.setdefault((kind, name), vars(kind).get(name))
    _assign(kind, name, attribute)


def undo_all() -> None:
    while _originals:
        (kind, name), original = _originals.popitem()
        _assign(kind, name, original)


def _assign(kind: type, name: str, attribute: object) -> None:
    (attributes,) = gc.get_referents(vars(kind))
    replaced = attributes.pop(name, None) if attribute is None else attributes.get(name)
    if attribute is not None:
        attributes[name] = attribute
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(kind))
    del replaced  # until now, the interpreter's caches pointed to it without owning it


def replace_field(holder: object, old: object, new: object) -> None:
    """Make holder refer to new where it refers to old. Only one thread may call this at a time."""
    count = type(holder).__basicsize__ // ctypes.sizeof(ctypes.c_void_p)
    fields = (ctypes.c_void_p * count).from_address(id(holder))
    for index in range(count):
        if fields[index] == id(old):
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(new))
            fields[index] = id(new)
            ctypes.pythonapi.Py_DecRef(ctypes.py_object(old))
