"""How a child refuses a function, so that the function cannot catch that and go on."""

from __future__ import annotations

from collections.abc import Callable
from typing import NoReturn

from ..errors import Invalid


def raise_invalid(message: str) -> NoReturn:
    raise Invalid(message)


# A child replaces this with its own way to end the job or the call.
refuse: Callable[[str], NoReturn] = raise_invalid
