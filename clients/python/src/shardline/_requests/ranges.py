"""Pattern fields that match a range of numbers."""

from __future__ import annotations

import operator
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

_COMPARISONS = ("gt", "ge", "lt", "le")


@dataclass(frozen=True, repr=False)
class Range:
    """Matches the ints or the floats within bounds. `where` makes and checks one."""

    kind: type
    gt: float | None
    ge: float | None
    lt: float | None
    le: float | None

    def __contains__(self, value: Any) -> bool:
        """Return whether a number of either type is within the bounds."""
        return all(getattr(operator, name)(value, bound) for name, bound in self._given())

    def __repr__(self) -> str:
        bounds = "".join(f", {name}={bound!r}" for name, bound in self._given())
        return f"where({self.kind.__name__}{bounds})"

    def _given(self) -> Iterator[tuple[str, float]]:
        return ((n, getattr(self, n)) for n in _COMPARISONS if getattr(self, n) is not None)
