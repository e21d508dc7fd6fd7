"""Linda's `eval`: a tuple that appears once a worker has computed its fields."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

from .._requests import operations
from .._requests.fields import encode_tuple
from .._transport import wire
from .._transport.call import Call
from .._transport.lifecycle import Client
from .._values import new_transfer
from .._values.refs import Ref
from ..errors import Refused, Timeout, Unavailable
from . import tuples
from .packing import Large, Packer


class LiveTuple:
    """Within its `with` block, `upload` and then run `out`. `transfer` can stop the first."""

    def __init__(self, client: Client, space: str, timeout: float | None) -> None:
        self.transfer = new_transfer(client, timeout)
        self._client, self._space = client, space
        self._stored: dict[bytes, str] = {}
        self._call: Call[None] | None = None

    def __enter__(self) -> LiveTuple:
        return self

    def __exit__(self, *_: object) -> None:
        """Delete the values of a call that was surely not written, without waiting."""
        if self._call is None or isinstance(self._call.error, (Refused, Timeout, Unavailable)):
            for ref in list(self._stored.values()):
                new_transfer(self._client, None).send(Ref.parse(ref).request(wire.DELETE_VALUE))

    def upload(self, fields: Sequence[object]) -> list[bytes]:
        """Copy the fields, store their large parts, and return what `out` needs."""
        encode_tuple([0 if _is_live(field) else field for field in fields])
        packed = Packer(self._client).function(_evaluate).call(tuple(fields), {})
        return [tuples.join(*map(self._store, each)) for each in packed]

    def out(self, parts: list[bytes], priority: int) -> Call[None]:
        call = tuples.CALL, tuples.EVAL, 0, *parts
        self._call = operations.out(self._space, call, None, priority)
        return self._call

    def _store(self, part: bytes | Large) -> tuples.Part:
        if not isinstance(part, Large):
            return part
        if (digest := part.hash) not in self._stored:
            self._stored[digest] = self.transfer.put(self._space, part.data)
        return self._stored[digest]


def _is_live(field: object) -> bool:
    return callable(field) and not isinstance(field, type)


def _evaluate(*fields: Any) -> list[object]:
    return [field() if _is_live(field) else field for field in fields]
