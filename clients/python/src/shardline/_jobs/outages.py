"""Lets a `jobs` loop leave a cluster that stays out of reach."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial

from .._transport.call import ignore, seconds
from .._transport.lifecycle import Client


def limit_outages(client: Client, limit: float | None) -> Callable[[], None]:
    """Have calls raise Unreachable after such an outage, until the returned function is called.

    That covers all calls on the connection, since the loop cannot end while a job waits in one.
    """
    if limit is None:
        return ignore
    limit = seconds("unreachable_limit", limit)
    limits = client.link().outage_limits
    limits.append(limit)
    return partial(limits.remove, limit)
