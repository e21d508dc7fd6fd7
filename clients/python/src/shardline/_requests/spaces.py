"""A space's size, quota, share and paused bags."""

from __future__ import annotations

from binascii import b2a_base64
from operator import index
from typing import Any, NamedTuple

from .._transport.call import Call, Steps
from ..errors import Invalid
from .fields import encode_pattern
from .operations import Fields, admin
from .versions import set_with_version


class SpaceInfo(NamedTuple):
    """What a space holds and may use. With at_least, some shard's part is missing from bytes."""

    bytes: int
    max_bytes: int | None
    share: int
    at_least: bool


def choose(
    name: str, max_bytes: int | None, share: int | None, timeout: float | None
) -> Steps[SpaceInfo]:
    body: dict[str, object] = {"name": name}
    for key, value in ("max_bytes", max_bytes), ("share", share):
        if value is not None:
            body[key] = _whole(key, value)
    space = yield from set_with_version(
        name, lambda version: admin("space.set", body | {"version": version}), timeout
    )
    return _info(space)


def usage() -> Call[dict[str, SpaceInfo]]:
    listing = admin("space.list", {"sizes": True})
    return Call(
        listing.request,
        lambda reply: {space["name"]: _info(space) for space in listing.parse(reply)},
    )


def change_pause(
    command: str, name: str, pattern: Fields, timeout: float | None
) -> Steps[list[str]]:
    body = {"name": name, "pattern": b2a_base64(encode_pattern(pattern), newline=False).decode()}
    space = yield from set_with_version(
        name, lambda version: admin(f"bag.{command}", body | {"version": version}), timeout
    )
    return list(space.get("paused", ()))


def _whole(key: str, value: Any) -> int:
    if isinstance(value, float) and value.is_integer():
        return int(value)
    try:
        return index(value)
    except TypeError:
        raise Invalid(f"{key} must be a whole number, not {value!r}") from None


def _info(space: dict[str, Any]) -> SpaceInfo:
    at_least = space.get("at_least", "bytes" not in space)
    return SpaceInfo(space.get("bytes", 0), space.get("max_bytes"), space.get("share", 1), at_least)
