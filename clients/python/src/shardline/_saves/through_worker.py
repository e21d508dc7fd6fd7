"""Hands the state of a job of `space.work` to its worker. docs/reference/persistent.md says how."""

from __future__ import annotations

import socket

import msgpack

from .._transport import gate
from .._transport.wire import Message
from .._values.transfer import Source
from ..errors import ClaimLost, from_code
from . import files

_NO_SIGNAL = getattr(socket, "MSG_NOSIGNAL", 0)


class _Parts:
    """Sends each write as a part of one save."""

    def __init__(self, connection: socket.socket, header: Message) -> None:
        self._connection, self._header = connection, header

    def write(self, data: bytes | memoryview, *, more: bool = True) -> None:
        header = msgpack.packb(self._header | {"size": len(data), "more": more})
        self._connection.sendall(header, _NO_SIGNAL)
        if data:
            self._connection.sendall(data, _NO_SIGNAL)


def save(setting: str, claim: str, source: Source, wait: bool, hold: bool) -> None:
    """Each save has a connection of its own, so threads and signal handlers may save at once."""
    key, address = gate.parse(setting)
    answers = msgpack.Unpacker()
    try:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(None)
            connection.connect(address)
            header = {"type": "save", "key": key, "claim": claim, "wait": wait, "hold": hold}
            parts = _Parts(connection, header)
            files.pack(source, parts)
            parts.write(b"", more=False)
            while (answer := next(answers, None)) is None:
                if not (data := connection.recv(4096)):
                    raise ConnectionResetError
                answers.feed(data)
    except ConnectionError:
        raise ClaimLost("the job's worker has ended, so the save is not confirmed") from None
    if "error" in answer:
        raise from_code(answer["code"], answer["error"])
