"""Sockets that were given up for their silence, and stay open until there is another connection.

The cluster takes the close of a worker's latest connection for its death, and then gives its
claims one lease. A node that seems silent may only be behind a slow link, and would see that close.
"""

from __future__ import annotations

import socket
import time

_MOST_SOCKETS = 32
# None stays longer than the cluster spares a silent worker's claims.
_MOST_SECONDS = 220.0


class LeftOpen:
    """The link's thread and the one that dials take turns at changing it."""

    def __init__(self) -> None:
        self._sockets: list[tuple[float, socket.socket]] = []

    def add(self, sock: socket.socket) -> None:
        self._sockets.append((time.monotonic() + _MOST_SECONDS, sock))

    def close_old(self) -> None:
        now, sockets = time.monotonic(), self._sockets
        while sockets and (len(sockets) > _MOST_SOCKETS or sockets[0][0] <= now):
            sockets[0][1].close()
            del sockets[0]  # only now, so that a forked child finds every open one

    def close_all(self) -> None:
        for _, sock in self._sockets.copy():
            sock.close()
        self._sockets = []
