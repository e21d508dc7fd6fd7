"""Linda's `eval`: a tuple that appears once a worker has computed its fields."""

from __future__ import annotations

from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

from .._requests.fields import encode_tuple
from ..errors import Refused
from . import tuples
from .packing import Packer
from .uploads import Uploads

if TYPE_CHECKING:
    from ..blocking import Space


def write(space: Space, fields: Sequence[object], priority: int, timeout: float | None) -> None:
    encode_tuple([0 if _is_live(field) else field for field in fields])
    packer, uploads, held = Packer(space._client), Uploads(space), list[str]()
    packed = packer.function(_evaluate).call(tuple(fields), {})
    try:
        parts = [tuples.join(*uploads.store(each, held)) for each in packed]
        space.out(tuples.CALL, tuples.EVAL, 0, *parts, priority=priority, timeout=timeout)
    except Refused:
        uploads.release(held)
        uploads.delete_unused()
        raise


def _is_live(field: object) -> bool:
    return callable(field) and not isinstance(field, type)


def _evaluate(*fields: Any) -> list[object]:
    return [field() if _is_live(field) else field for field in fields]
