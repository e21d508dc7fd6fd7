"""Lets a job's own calls see the results of its slot's earlier jobs.

The worker stores those in the background. So a process that it has started asks the worker's gate
before each call that has a pattern. It also tells the gate when a call fails or waits by the
cluster's fault. docs/reference/persistent.md has the protocol.
"""

from __future__ import annotations

import os
import socket
import weakref
from collections import deque
from contextlib import suppress
from typing import Any

import msgpack

from ..errors import Timeout
from . import wire
from .call import Call

VARIABLE = "SHARDLINE_GATE"
# Even a call that may not wait gives earlier results this long, which outlasts a signal's grace.
_LEAST_SECONDS = 2.0
_MOST_SECONDS = 366 * 86400.0
_ANY_FIELD = [0]


def parse(setting: str) -> tuple[str, str]:
    """Return the key and the socket's address."""
    key, _, address = setting.partition(":")
    return key, "\0" + address[1:] if address.startswith("@") else address


class Gate:
    def __init__(self, setting: str) -> None:
        self._key, self._address = parse(setting)
        # Each thread that asks takes a connection, so that none waits behind another.
        self._idle: deque[socket.socket] = deque()
        weakref.finalize(self, _close_all, self._idle).atexit = False

    @staticmethod
    def of_this_process() -> Gate | None:
        return Gate(setting) if (setting := os.environ.get(VARIABLE)) else None

    def pass_through(self, call: Call[Any]) -> None:
        """Return once the earlier results that a call could match are stored."""
        request = call.request
        looking = request["updates"] if request["op"] == wire.UPDATE else [request]
        patterns = [each["pattern"] for each in looking if "pattern" in each]
        if not call.follows_earlier_jobs and (not patterns or call.space is None):
            return
        question: wire.Message = {"type": "sync", "key": self._key, "space": call.space or ""}
        question["counting"] = request["op"] in (wire.COUNT, wire.WAIT)
        if "reads" not in request:  # A claim's reads depend on its job, so they may match anything.
            question["patterns"] = list(
                map(msgpack.unpackb, (*patterns, *request.get("after", ())))
            )
            if numbers := request.get("numbers"):  # These fields take ints and floats alike.
                first = question["patterns"][0]
                first[:] = [_ANY_FIELD if numbers >> i & 1 else f for i, f in enumerate(first)]
        timeout = _MOST_SECONDS if call.timeout is None else call.timeout
        try:
            self._ask(question, min(max(timeout, _LEAST_SECONDS), _MOST_SECONDS))
        except TimeoutError:
            raise Timeout("timed out before earlier jobs were stored; nothing changed") from None
        except (ConnectionError, FileNotFoundError):
            pass  # The worker is gone.

    def tell_of_trouble(self, trouble: object) -> None:
        """Return once the worker knows that the running job has met the cluster's trouble."""
        with suppress(OSError):  # The worker is gone or stuck, and the call's own error says more.
            self._ask({"type": "trouble", "key": self._key, "error": str(trouble)}, _LEAST_SECONDS)

    def attend(self) -> socket.socket | None:
        """Return a connection on which the worker asks before it stops a run, unless it is gone."""
        connection = socket.socket(socket.AF_UNIX)
        try:
            connection.settimeout(_LEAST_SECONDS)
            connection.connect(self._address)
            connection.sendall(msgpack.packb({"type": "attend", "key": self._key}))
        except OSError:
            connection.close()
            return None
        return connection

    def flush(self, claim: str, timeout: float | None) -> None:
        """Wait for the job's saves, since one that came after a put would keep its value."""
        limit = (
            _MOST_SECONDS if timeout is None else min(max(timeout, _LEAST_SECONDS), _MOST_SECONDS)
        )
        with suppress(OSError):  # The put meets the same trouble, or the worker is gone.
            self._ask({"type": "flush", "key": self._key, "claim": claim}, limit)

    def _ask(self, question: wire.Message, timeout: float) -> None:
        try:
            connection, is_new = self._idle.pop(), False
        except IndexError:
            connection, is_new = socket.socket(socket.AF_UNIX), True
        try:
            if is_new:
                connection.settimeout(None)  # With a time-out, a full backlog would be an error.
                connection.connect(self._address)
            connection.settimeout(timeout)
            connection.sendall(msgpack.packb(question))
            answer = msgpack.Unpacker()
            while next(answer, None) is None:
                if not (data := connection.recv(256)):
                    raise ConnectionResetError
                answer.feed(data)
        except BaseException:
            connection.close()
            raise
        self._idle.append(connection)


def _close_all(connections: deque[socket.socket]) -> None:
    for connection in connections:
        connection.close()
