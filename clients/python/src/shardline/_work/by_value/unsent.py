"""Stands in for what could not be sent to a child, and stops the worker at its first use."""

from __future__ import annotations

import functools
import gc
import re
import sys
import weakref
from collections.abc import Callable
from typing import NoReturn

from ...errors import Invalid
from .caught import watch_errors

OR_BY_NAME = ', or have each child import the function with work("module:function")'
REMEDY = f"make it in setup=, whose value is job.state{OR_BY_NAME}"
_OPERATORS = "add sub mul matmul truediv floordiv mod pow and or xor lshift rshift"
# Python looks these up on the type. Hashing is left out, so that a set can hold a placeholder.
_SPECIAL_METHODS = (
    "getattribute setattr delattr call repr str format bytes bool int float index fspath len iter "
    "next reversed contains getitem setitem delitem enter exit aenter aexit aiter anext await "
    f"eq ne lt le gt ge neg abs {_OPERATORS} r{_OPERATORS.replace(' ', ' r')}"
)
_messages: dict[str, str] = {}
_placeholders: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()
# For the message of each native object that code can reach: whether an error would name its type.
natives: dict[str, bool] = {}


def raise_invalid(message: str) -> NoReturn:
    raise Invalid(message)


# A child replaces this with its own way to stop the worker.
refuse: Callable[[str], NoReturn] = raise_invalid


def _use(self: object, /, *_: object, **__: object) -> NoReturn:
    refuse(_messages[type(self).__name__])


_METHODS = {f"__{method}__": _use for method in _SPECIAL_METHODS.split()}
_Unsent = type("_Unsent", (), {**_METHODS, "__hash__": object.__hash__})


@functools.cache
def _kind_for(message: str) -> type:
    name = f"Unsent{len(_messages)}_"
    _messages[name] = message
    return type(name, (_Unsent,), {})


def placeholder(message: str) -> object:
    made = _kind_for(message)()
    _placeholders[id(made)] = made
    return made


def message_of(value: object) -> str | None:
    """Return why a value was not sent, if it is a placeholder."""
    return _messages[type(value).__name__] if issubclass(type(value), _Unsent) else None


def check_replaced() -> None:
    """See to the native objects that `setup` has not replaced.

    Native code turns a placeholder down without touching it. A function that catches errors, as
    many do around RDKit, would then store a wrong result. So one whose errors would not give it
    away is refused now, and for the others every error is looked at.
    """
    if natives and _refuse_silent_natives():
        watch_errors(lambda error, _: refuse_if_cause_of(error))


def _refuse_silent_natives() -> bool:
    """Refuse any that is left and that no error would name. Return whether others are left."""
    gc.collect()
    alive = set(map(message_of, list(_placeholders.values())))
    left = [message for message in natives if message in alive]
    for message in left:
        if not natives[message]:
            refuse(message)
    return bool(left)


def refuse_if_cause_of(error: BaseException) -> None:
    """The error of native code that has turned a placeholder down names its type."""
    text = " ".join(each for each in error.args if type(each) is str)
    for name in re.findall(r"Unsent\d+_", text):
        if name in _messages:
            refuse(_messages[name])


def choose_hash(sample: str, expected: int) -> Callable[[object], int]:
    """Return the real `hash` only if it gives the program's number."""
    return hash if hash(sample) == expected else _checked_hash


def _checked_hash(value: object) -> int:
    """Replaces `hash` in the program's code, since each interpreter hashes text differently."""
    if _has_text(value) and sys._getframe(1).f_code.co_name != "__hash__":
        refuse(
            "the function calls hash() on text, which gives another number in each process, in "
            "setup= too; use zlib.crc32 or hashlib, or start the program with PYTHONHASHSEED=0"
        )
    return hash(value)


def _has_text(value: object) -> bool:
    if isinstance(value, (tuple, frozenset)):
        return any(map(_has_text, value))
    return isinstance(value, (str, bytes))
