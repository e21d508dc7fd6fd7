"""Stands in, in a child, for each variable of the program that has not been copied.

A missing variable would let code fall back on a default, or fail its job. Any use of a trap refuses
the function instead. Only `is` and a native check of its type pass unseen.
"""

from __future__ import annotations

import sys
from collections.abc import Callable, Mapping
from functools import cache
from types import FunctionType
from typing import Any, NamedTuple, NoReturn

from .. import refusals
from .program import Place, is_module, module_named, name_of, namespace_of

_OPERATORS = {name for kind in (int, dict, list, set) for name in vars(kind) if name[:2] == "__"}
_OPERATORS -= {"__class_getitem__", "__doc__", "__getattribute__", "__init__", "__new__"}
_OPERATORS |= {"__enter__", "__exit__", "__fspath__", "__instancecheck__", "__subclasscheck__"}
_OPERATORS |= {"__matmul__", "__rmatmul__", "__next__", "__setattr__", "__str__"}
# A query asks whether a column's namesake is a class, and reads the column in either case.
_ASKS_FOR_CLASSES = "pandas.core.computation", "_resolve_name"


Listing = tuple[list[str], dict[str, object]]
"""A namespace's names, and those values that are `None`, `True` or `False`, which `is` asks for."""


class Absence(NamedTuple):
    """Why a variable is not copied, and what its trap may say of its value."""

    refusal: str
    kind: tuple[str, str] = "", ""
    is_callable: bool = True


class Trap:
    absence: Absence

    def __getattribute__(self, name: str) -> object:
        if name == "__class__":  # This answers `isinstance`.
            asker = sys._getframe(1)
            package = asker.f_globals.get("__package__")
            if package == __package__ or (package, asker.f_code.co_name) == _ASKS_FOR_CLASSES:
                return type(self)
            module, kind = type(self).absence.kind
            if found := namespace_of(sys.modules.get(module)).get(kind):
                return found
        _spring(self)


def _spring(trap: Trap, *_: object, **__: object) -> NoReturn:
    refusals.refuse(type(trap).absence.refusal)


for _name in _OPERATORS:
    setattr(Trap, _name, _spring)

# The names that the program's namespaces had when traps were last laid.
_listed: dict[str, list[str]] = {}
# The variables that `setup` has assigned, deleted or may have filled, which no parcel overwrites.
of_setup: set[Place] = set()


def absence_of(value: object, refusal: str) -> Absence:
    if isinstance(value, Trap):
        return type(value).absence
    kind = type(value)
    place = ("types", "FunctionType") if kind is FunctionType else (kind.__module__, kind.__name__)
    return Absence(refusal, place, callable(value))


@cache
def _trap(place: Place, absence: Absence | None) -> object:
    name = name_of(place)
    absence = absence or Absence(
        f"{name!r} has not been copied, since the function's code does not name it; name it in the "
        "function, or in setup="
    )
    attributes = {"absence": absence} | ({"__call__": _spring} if absence.is_callable else {})
    return type(f"<uncopied {name}>", (Trap,), attributes)()


def lay(names: dict[str, Listing], copied: set[Place], left_out: Mapping[Place, Absence]) -> None:
    """Give namespaces the program's names in their order, and drop what earlier calls have left."""
    for module, (listed, flags) in names.items():
        variables = vars(module_named(module))
        for name in set(_listed.get(module, ())).difference(listed):
            if (module, name) not in of_setup:
                variables.pop(name, None)
        _listed[module] = listed
        for name in listed:
            place = module, name
            old = variables.pop(name, place)
            is_kept = place in of_setup or place in copied or (is_module(old) and name not in flags)
            if is_kept and old is not place:
                variables[name] = old
            elif place not in of_setup:
                variables[name] = flags.get(name, _trap(place, left_out.get(place)))


def run_setup(setup: Callable[[], Any]) -> Any:
    """Call it, and note the variables that it has changed, by whatever means."""
    before = {module: vars(module_named(module)).copy() for module in _listed}
    try:
        state = setup()
    except Exception as error:
        check_error(error)
        raise
    for module, old in before.items():
        new = vars(module_named(module))
        of_setup.update((module, k) for k in {*old, *new} if old.get(k, old) is not new.get(k, old))
    return state


def check_error(error: BaseException) -> None:
    """Refuse if native code has rejected a trap, or one has sprung in a process of the job's."""
    texts = [each for each in error.args if type(each) is str] if _listed else []
    for kind in Trap.__subclasses__() if texts else ():
        if any(kind.__name__ in each or kind.absence.refusal in each for each in texts):
            refusals.refuse(kind.absence.refusal)
