"""A setting names the version that was read before it, so that it cannot undo a later setting."""

from __future__ import annotations

import time
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from .._transport.call import Call, Steps, seconds
from ..errors import Conflict
from .operations import admin

T = TypeVar("T")


def set_with_version(
    space: str, setting: Callable[[str | None], Call[T]], timeout: float | None
) -> Steps[T]:
    """Read and set again while other settings of the same thing come between."""
    deadline = None if timeout is None else time.monotonic() + seconds("timeout", timeout)

    def in_time(call: Call[T]) -> Call[T]:
        if deadline is not None:
            call.timeout = max(0.0, deadline - time.monotonic())
        return call

    while True:
        found = yield in_time(admin("space.list", {"name": space}))
        # A token that may not see the space finds none, and its setting is refused.
        version = found[0].get("version") if found else None
        with suppress(Conflict):
            result: T = yield in_time(setting(version))
            return result
