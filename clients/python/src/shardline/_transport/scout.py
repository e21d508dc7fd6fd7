"""Finding a node that runs, when a whole zone may be frozen or out of reach."""

from __future__ import annotations

import selectors
import socket
import time
from collections.abc import Mapping
from contextlib import ExitStack, suppress

from .fork import no_fork

# How long one address is tried alone, before the next is tried beside it.
_HEAD_START = 0.15
_LAST_WAIT = 1.0
# The kernel accepts connections for a frozen node. Any other answers this, if only with a refusal.
_QUESTION = b"HEAD /healthz HTTP/1.0\r\n\r\n"


def first_running(places: Mapping[str, tuple[str, int]]) -> str | None:
    """Return the first address whose host and port send a byte."""
    with ExitStack() as stack:
        selector = stack.enter_context(selectors.DefaultSelector())
        for address, (host, port) in places.items():
            with suppress(OSError):
                with no_fork:
                    found = socket.getaddrinfo(host.encode(), port, type=socket.SOCK_STREAM)
                for family, kind, _, _, where in found:
                    sock = stack.enter_context(socket.socket(family, kind))
                    sock.setblocking(False)
                    sock.connect_ex(where)
                    selector.register(sock, selectors.EVENT_WRITE, (address, sock))
            if running := _await_answer(selector, time.monotonic() + _HEAD_START):
                return running
        return _await_answer(selector, time.monotonic() + _LAST_WAIT)


def _await_answer(selector: selectors.BaseSelector, deadline: float) -> str | None:
    while selector.get_map() and (left := deadline - time.monotonic()) > 0:
        for key, _ in selector.select(left):
            address, sock = key.data
            selector.unregister(sock)
            with suppress(OSError):
                if key.events == selectors.EVENT_WRITE:
                    sock.send(_QUESTION)
                    selector.register(sock, selectors.EVENT_READ, key.data)
                elif sock.recv(1):
                    return str(address)
    return None
