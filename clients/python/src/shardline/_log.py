"""The library's one logger, loaded only when there is something to say."""

from __future__ import annotations


def warn(message: str, error: BaseException | None = None) -> None:
    import logging

    logging.getLogger("shardline").warning("%s", message, exc_info=error)
