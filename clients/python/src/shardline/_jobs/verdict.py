"""The cluster's verdict on the end of a campaign. docs/internals/stages.md has the protocol."""

from __future__ import annotations

from .._transport import wire
from .._transport.wire import Message
from ..errors import JobsLeft, LoopError, NoJobs, Parked, PastUnknown, VersionMismatch

_REMEDIES = {
    Parked: "`space.parked` gives their errors, and allow_parked=True accepts them",
    JobsLeft: "write them with one type, or put shardline.ANY in that field",
    NoJobs: "compare it with the bags of `shardline status`, or pass allow_empty=True",
    PastUnknown: "if that stage has ended or may be empty, pass allow_empty=True",
}
FAILURES = {error.code: error for error in _REMEDIES}


def request(pattern: bytes, after: list[bytes], **judging: int) -> Message:
    """Return a wait that ends with a verdict."""
    stages = {"pattern": pattern, **({"after": after} if after else {})}
    return {"op": wire.WAIT, **stages, "judging": judging}


def failure(ending: str, message: str) -> LoopError:
    error = FAILURES[ending]
    return error(f"{message}; {_REMEDIES[error]}")


def links_in(reply: Message) -> str:
    """Return the text of a reply that only names the stages for which its wait must go on."""
    found = reply.get("verdict", {})
    return str(found["message"]) if found.get("ending") == "linked" else ""


def check(reply: Message) -> None:
    """Raise unless the reply to such a wait says that the campaign is done."""
    if "verdict" not in reply:
        raise VersionMismatch(
            "this node is older than release 0.6, and cannot judge a campaign's end; "
            "upgrade the nodes before their clients"
        )
    if (ending := reply["verdict"]["ending"]) != "done":
        raise failure(ending, reply["verdict"]["message"])
