"""The library's one logger, loaded only when there is something to say."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager

_held_back: list[tuple[str, BaseException | None]] | None = None


def warn(message: str, error: BaseException | None = None) -> None:
    if (later := _held_back) is not None:
        later.append((message, error))
        return
    import logging

    logging.getLogger("shardline").warning("%s", message, exc_info=error)


@contextmanager
def held_back() -> Iterator[None]:
    """Log at the end, on this thread. A signal handler may have interrupted it inside `logging`."""
    global _held_back
    later: list[tuple[str, BaseException | None]] = []
    _held_back = later
    try:
        yield
    finally:
        _held_back = None
        for each in later:
            warn(*each)
