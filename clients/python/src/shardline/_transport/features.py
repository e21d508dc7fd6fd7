"""Nodes of release 0.3 call a request for a newer feature invalid, where others name the remedy."""

from __future__ import annotations

from . import wire
from .wire import Message

# This is how they refuse a group. Real delays are checked before they are sent.
_GROUP_AS_DELAY = "a delay is from 0 to 366 days"
_NEW_COMMANDS = "space.set", "bag.pause", "bag.unpause"
_NEEDS_UPGRADE = (
    "this feature needs release 0.4 on every node; "
    "upgrade the nodes, and try again once `shardline status` shows cluster version 4"
)


def explain_unknown_feature(request: Message, reply: Message) -> None:
    """Put a newer node's refusal in the place of an old node's."""
    op = request["op"]
    is_new = request["name"] in _NEW_COMMANDS if op == wire.ADMIN else op >= wire.BAG
    for refusal in reply, *reply.get("refusals", ()):
        if refusal.get("code") == "invalid" and (is_new or refusal["message"] == _GROUP_AS_DELAY):
            refusal.update(code="version", message=_NEEDS_UPGRADE)
