"""A bag's settings, and the shards that it is on."""

from __future__ import annotations

from typing import Literal, NamedTuple, SupportsFloat, SupportsIndex

from .._transport import wire
from .._transport.call import Call, Steps
from .._transport.wire import Message
from ..errors import Invalid
from .fields import encode_pattern
from .operations import Fields, check_tag, new_call
from .versions import set_with_version

Width = Literal["auto", "ordered", "wide"]
Keep = int | Literal["all"]

_KEEP_ALL = _NO_RATE = -1


class BagInfo(NamedTuple):
    """A bag's settings, and its shards, home first. The draining shards take no new tuples."""

    width: Width
    shards: list[int]
    draining: list[int]
    keep: int | None = None
    field: int | None = None
    lowest: bool = False
    pending_keep: int | None = None
    """The keep of a cap that has been asked for, and waits for some shard."""
    require_tag: str | None = None
    rate: float | None = None


def show(space: str, pattern: Fields) -> Call[BagInfo]:
    return new_call(space, {"op": wire.BAG, "pattern": encode_pattern(pattern)}, _info)


def choose(
    space: str,
    pattern: Fields,
    *,
    width: Width | None,
    keep: Keep | None,
    field: int | None,
    lowest: bool,
    confirm: bool,
    require_tag: str | None,
    rate: float | Literal["none"] | None,
    timeout: float | None,
) -> Steps[BagInfo]:
    import json

    if not isinstance(width, str | None):
        raise Invalid(f'width must be "auto", "ordered" or "wide", not {width!r}')
    settings: dict[str, object] = {"width": width, "lowest": bool(lowest), "confirm": bool(confirm)}
    if keep is not None:
        settings["keep"] = _KEEP_ALL if keep == "all" else _from_one("keep", keep)
    if field is not None:
        settings["field"] = _from_one("field", field)
    if require_tag is not None:
        settings["require_tag"] = check_tag(require_tag)
    if rate is not None:
        settings["rate"] = _NO_RATE if rate == "none" else _per_second(rate)
    request: Message = {"op": wire.SET_BAG, "pattern": encode_pattern(pattern)}

    def setting(version: str | None) -> Call[BagInfo]:
        body = json.dumps(settings | {"version": version}).encode()
        return new_call(space, request | {"body": body}, _info)

    return set_with_version(space, setting, timeout)


def _from_one(name: str, value: object) -> int:
    if isinstance(value, bool) or not isinstance(value, SupportsIndex) or int(value) < 1:
        raise Invalid(f"{name} must be a whole number from 1, not {value!r}")
    return int(value)


def _per_second(rate: object) -> float:
    if isinstance(rate, bool) or not isinstance(rate, SupportsFloat) or not 0 < float(rate) < 1e300:
        raise Invalid(f'rate must be a number of jobs a second above 0, or "none", not {rate!r}')
    return float(rate)


def _info(reply: Message) -> BagInfo:
    import json

    found = {"draining": [], **json.loads(reply["body"])}
    found["pending_keep"] = found.get("pending", {}).get("keep")
    return BagInfo(**{name: found[name] for name in BagInfo._fields if name in found})
