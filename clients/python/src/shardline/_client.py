"""A connection's life within a process: first use, fork, SIGTERM, exit and pickling."""

from __future__ import annotations

import atexit
import os
import threading
import weakref
from collections.abc import Callable
from typing import Any

from ._dial import Target
from ._link import Link
from ._sigterm import Sigterm
from .errors import Closed

_links: weakref.WeakSet[Link] = weakref.WeakSet()
_clients: weakref.WeakSet[Client] = weakref.WeakSet()
_unpickled: dict[Target, Client] = {}
_lock = threading.RLock()
# What must run while its client still works, such as stopping a `space.work`.
before_closing: dict[Callable[[], object], Client] = {}


class Client:
    """What the spaces of one `connect` share. Each process that uses it gets its own link."""

    def __init__(self, target: Target) -> None:
        self.target = target
        self.closed = False
        self._link: Link | None = None

    def link(self) -> Link:
        return self._link or self._open()

    def _open(self) -> Link:
        with _lock:
            if self.closed:
                raise Closed("the client is closed")
            if self._link is None:
                self._link = Link(self.target)
                _links.add(self._link)
                _clients.add(self)
                # Not at exit, where it would run before the program's own exit handlers.
                weakref.finalize(self, self._link.begin_close).atexit = False
                _sigterm.take_over()
            return self._link

    def close(self) -> None:
        for action, client in list(before_closing.items()):
            if client is self:
                action()
        with _lock:
            self.closed = True
        if self._link is not None:
            self._link.begin_close()
            self._link.join()

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickle, (self.target,)


def _unpickle(target: Target) -> Client:
    """Share one client, so that a pool's worker does not connect anew for every task."""
    with _lock:
        client = _unpickled.get(target)
        if client is None or client.closed:
            client = _unpickled[target] = Client(target)
        return client


@atexit.register
def close_all() -> None:
    for action in list(before_closing):
        action()
    links = list(_links)
    for link in links:
        link.begin_close()
    for link in links:
        link.join()


_sigterm = Sigterm(close_all)


def _after_fork_in_child() -> None:
    """Let go of the parent's connections, which would otherwise outlive it here."""
    global _lock
    _lock = threading.RLock()
    for link in list(_links):
        link.disown()
    _links.clear()
    before_closing.clear()
    for client in list(_clients):
        client._link = None
    _sigterm.after_fork_in_child()


os.register_at_fork(
    before=_sigterm.before_fork,
    after_in_parent=_sigterm.after_fork,
    after_in_child=_after_fork_in_child,
)
