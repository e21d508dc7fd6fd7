"""Large values: their references, their pieces, and the cache that processes share."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .._transport.lifecycle import Client
    from .transfer import Transfer


def new_transfer(client: Client, timeout: float | None) -> Transfer:
    """Its modules are loaded on first use, so that other programs start no slower."""
    from .transfer import Transfer

    return Transfer(client, timeout)
