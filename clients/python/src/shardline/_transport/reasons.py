"""Fits the text of a failure to what a cluster keeps."""

from __future__ import annotations

import socket

from . import wire

CAUSE_BYTES = 1000


def with_host(cause: str) -> str:
    return clip(f"{clip(cause, CAUSE_BYTES)}\non host {socket.gethostname()}")


def clip(reason: object, size: int = wire.MAX_ERROR_BYTES) -> str:
    return str(reason).encode(errors="replace")[:size].decode(errors="ignore")
