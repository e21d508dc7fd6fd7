"""Honest errors for an operation that takes several requests."""

from __future__ import annotations

from ..errors import OutcomeUnknown, ShardlineError


class Progress:
    """Counts what the requests of one operation have changed.

    A refusal or a time-out promises that nothing changed. Once an earlier request has taken
    effect that is no longer true, so this context manager raises OutcomeUnknown instead.
    """

    def __init__(self, what: str) -> None:
        self.count = 0
        self._what = what

    def __enter__(self) -> Progress:
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        if self.count and isinstance(error, ShardlineError):
            raise OutcomeUnknown(
                f"{self.count} {self._what}, and the next request ended with {error.code}"
            ) from error
