"""Saved progress. Its modules are loaded on first use, so that other programs start no slower."""

from __future__ import annotations

from .._transport.wire import Message

# How long a job that is handed back on the way out waits for its last state to be stored.
LAST_SAVE_SECONDS = 12.0
_DERIVED_TAG = "code-"
_CONSENT_GIVEN = 2


def may_resume(saved: Message | None, tag: str) -> bool:
    """Whether a run with this tag may have a job's save. A tag that nobody chose says nothing."""
    if saved is None or saved.get("consent") == _CONSENT_GIVEN:
        return True
    tags = {saved.get("tag", ""), tag}
    return len(tags) == 1 or all(not each or each.startswith(_DERIVED_TAG) for each in tags)
