"""Finds the libraries that the program uses, without importing any other."""

from __future__ import annotations

import sys
from importlib import import_module
from typing import Any


def if_imported(name: str) -> Any:
    """Return the module or None. If another thread is importing it, wait for that."""
    return sys.modules.get(name) and import_module(name)
