"""A bag's settings, and the shards that it is on."""

from __future__ import annotations

from typing import Literal, NamedTuple

from .._transport import wire
from .._transport.call import Call
from .._transport.wire import Message
from ..errors import Invalid
from .fields import encode_pattern
from .operations import Fields, new_call

Width = Literal["auto", "ordered", "wide"]


class BagInfo(NamedTuple):
    """Where a bag's tuples may be, its home first. The draining shards take no new ones."""

    width: Width
    shards: list[int]
    draining: list[int]


def show(space: str, pattern: Fields) -> Call[BagInfo]:
    return new_call(space, {"op": wire.BAG, "pattern": encode_pattern(pattern)}, _info)


def choose(space: str, pattern: Fields, width: Width) -> Call[BagInfo]:
    import json

    if not isinstance(width, str):
        raise Invalid(f'width must be "auto", "ordered" or "wide", not {width!r}')
    body = json.dumps({"width": width}).encode()
    request: Message = {"op": wire.SET_BAG, "pattern": encode_pattern(pattern), "body": body}
    return new_call(space, request, _info)


def _info(reply: Message) -> BagInfo:
    import json

    found = json.loads(reply["body"])
    return BagInfo(found["width"], found["shards"], found.get("draining", []))
