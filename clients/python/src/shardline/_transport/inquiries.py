"""Tells a worker that is about to stop a run for its length whether the cluster owes it an answer.

An open call alone does not show that, since a job that hangs may make quick calls all the time.
So the calls are followed until they end or are late. One that may wait for a match is judged by
an `rdp` of each of its patterns, which needs the same shards. docs/reference/persistent.md has the
protocol.
"""

from __future__ import annotations

import socket
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

import msgpack

from . import wire
from .call import Call, ignore
from .engine import Engine

# How long the cluster may take over a call before that counts as waiting for it.
_LATE_SECONDS = 0.5
_POLL_SECONDS = 0.005
_MOST_PROBES = 16
_OWED = "a call of the job was still waiting for the cluster's answer"

# When something is late, and whether it is still open.
_Followed = tuple[float, Callable[[], bool]]


class Attendant:
    """A connection on which the worker asks. It is for the link's own thread."""

    def __init__(self, connection: socket.socket, engine: Engine, is_elsewhere: bool) -> None:
        self.socket, self._engine, self._is_elsewhere = connection, engine, is_elsewhere
        self._inquiries = msgpack.Unpacker()

    def receive(self) -> bool:
        """Take in what the worker has sent, and return whether it is still there."""
        try:
            data = self.socket.recv(256)
        except OSError:
            return False
        self._inquiries.feed(data)
        for inquiry in self._inquiries:
            self._await_lateness(inquiry["n"], self._follow())
        return bool(data)

    def _follow(self) -> list[_Followed]:
        engine = self._engine
        if self._is_elsewhere and not engine.connections:  # Its addresses may be wrong.
            return []
        followed: list[_Followed] = []
        probed: list[wire.Message] = []
        for call in engine.open_calls():
            request = call.request
            if call.orphaned:
                continue
            if not wire.may_block(request):
                # A cancelled one may have waited for a match until now.
                since = engine.clock.now if "cancel" in request else call.started_at
                followed.append((since + _LATE_SECONDS, partial(_is_open, call)))
            elif "space" in request:  # Otherwise its space is being looked up, by another call.
                rdp = {"op": wire.RDP, "space": request["space"], "area": request.get("area", 0)}
                sought = request.get("pattern") or request["updates"][0]["pattern"]
                for pattern in (sought, *request.get("after", ())):
                    rdp["pattern"] = pattern
                    if rdp in probed or len(probed) == _MOST_PROBES:
                        continue
                    probed.append(dict(rdp))
                    probe = Call(dict(rdp), ignore)
                    probe.notify, probe.timeout = ignore, 2 * _LATE_SECONDS
                    engine.submit(probe)
                    is_open = partial(_may_wait_for_cluster, call, probe)
                    followed.append((engine.clock.now + _LATE_SECONDS, is_open))
        return followed

    def _await_lateness(self, number: int, followed: list[_Followed]) -> None:
        clock, finding = self._engine.clock, {"type": "finding", "n": number}
        followed = [(late_at, is_open) for late_at, is_open in followed if is_open()]
        if any(late_at <= clock.now for late_at, _ in followed):
            finding["error"] = _OWED
        elif followed:
            clock.after(_POLL_SECONDS, partial(self._await_lateness, number, followed))
            return
        with suppress(OSError):  # The worker is gone.
            self.socket.send(msgpack.packb(finding))


def _is_open(call: Call[Any]) -> bool:
    return not call.ended


def _may_wait_for_cluster(call: Call[Any], probe: Call[None]) -> bool:
    """It may if the probe is unanswered, or if it goes on although any match would do for it."""
    if not probe.ended:
        return True
    reply = probe.reply or {}
    has_match = bool(reply.get("count")) and not (reply.get("paused") or reply.get("paced"))
    return has_match and call.request["op"] in (wire.IN, wire.RD) and not call.ended
