"""A space's size, quota, share and paused bags."""

from __future__ import annotations

from binascii import b2a_base64
from operator import index
from typing import Any, NamedTuple

from .._transport.call import Call, Steps
from ..errors import Invalid, VersionMismatch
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
    command: str, name: str, pattern: Fields, timeout: float | None, seconds: float | None = None
) -> Steps[list[str]]:
    body: dict[str, object] = {
        "name": name,
        "pattern": b2a_base64(encode_pattern(pattern), newline=False).decode(),
    }
    if seconds is not None:
        if not isinstance(seconds, int | float) or not 0 < seconds < 1e15:
            raise Invalid(f"seconds must be a number above 0, not {seconds!r}")
        body["for_ms"] = max(round(seconds * 1000), 1)

    def setting(version: str | None) -> Call[Any]:
        if version is None and seconds is not None:  # Release 0.5 would pause the bag for good.
            raise VersionMismatch("a pause can end by itself once every node runs release 0.6")
        return admin(f"bag.{command}", body | {"version": version})

    space = yield from set_with_version(name, setting, timeout)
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
