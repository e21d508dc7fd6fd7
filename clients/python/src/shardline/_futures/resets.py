"""Has random generators report that they are about to be reset, which their state cannot show."""

from __future__ import annotations

import gc
import weakref
from collections.abc import Callable
from functools import wraps
from types import BuiltinMethodType, FunctionType, GetSetDescriptorType, MethodType
from typing import Any

_RESETS = "seed", "manual_seed", "setstate", "set_state"
_RESETS_OF_NUMPY = *_RESETS, "state", "advance", "__init__"

_reporting: weakref.WeakSet[type] = weakref.WeakSet()


def core_of(generator: object) -> object:
    """Return the object that has the state, which several of NumPy's generators may share."""
    return getattr(generator, "_bit_generator", generator)


def is_bound(value: Any) -> bool:
    """Return whether this is an object's native reset. A copied class's own may come late."""
    return (
        type(value) in (MethodType, BuiltinMethodType)
        and type(getattr(value, "__func__", None)) is not FunctionType
        and getattr(value, "__name__", "") in _RESETS_OF_NUMPY
        and hasattr(type(value.__self__), value.__name__)
        and getattr(value.__self__, value.__name__) == value
    )


def report(generator: object, note: Callable[[object], None]) -> None:
    """From now on, each generator of this kind passes its core to note before it is reset."""
    for kind in *type(generator).__mro__, *type(core_of(generator)).__mro__:
        if kind in _reporting:
            continue
        _reporting.add(kind)
        for name in _RESETS_OF_NUMPY if kind.__module__.startswith("numpy.") else _RESETS:
            reset = vars(kind).get(name)
            if isinstance(reset, GetSetDescriptorType):
                _replace(kind, name, property(reset.__get__, _noting(reset.__set__, note)))
            elif callable(reset):
                _replace(kind, name, _noting(reset, note))


def _noting(reset: Callable[..., Any], note: Callable[[object], None]) -> Callable[..., Any]:
    @wraps(reset)
    def noting(generator: object, /, *args: object, **keys: object) -> object:
        note(core_of(generator))
        return reset(generator, *args, **keys)

    return noting


def _replace(kind: type, name: str, value: object) -> None:
    """Do what `setattr` does for a class, which it refuses for native ones."""
    import ctypes

    gc.get_referents(vars(kind))[0][name] = value
    ctypes.PYFUNCTYPE(None, ctypes.py_object)(("PyType_Modified", ctypes.pythonapi))(kind)
