"""A connection's life within a process: first use, fork, SIGTERM, exit and pickling."""

from __future__ import annotations

import atexit
import functools
import os
import threading
import weakref
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

from .._libraries import if_imported
from ..errors import Closed, Invalid
from .addresses import AddressBook
from .dial import Target, find_cluster
from .holdings import Fate
from .link import Link, is_on_link_thread
from .sigterm import Sigterm
from .wire import FAIL, RELEASE, ClaimID

_links: weakref.WeakSet[Link] = weakref.WeakSet()
_clients: weakref.WeakSet[Client] = weakref.WeakSet()
_unpickled: dict[tuple[Target, int | None], Client] = {}
_copies: weakref.WeakSet[_Copy] = weakref.WeakSet()
_lock = threading.RLock()
# Finalizers below 0 run once a process's children have ended, which may have its jobs.
_AFTER_CHILDREN = -1000
# How often this process and those that it came from have forked.
forks = 0
# This process's ID, without a system call.
pid = os.getpid()
# What must run while its client still works, such as stopping a `space.work`.
before_closing: dict[Callable[[], object], Client] = {}
# The `atexit` handlers that a child of `multiprocessing` must run too.
before_exit: list[Callable[[], object]] = []


class Client:
    """What the spaces of one `connect` share. Each process that uses it gets its own link."""

    def __init__(
        self, target: Target, cluster: int | None = None, book: AddressBook | None = None
    ) -> None:
        self.target = target
        self.book = book or AddressBook()
        self.closed = False
        self._cluster = cluster or find_cluster(target)
        self._link: Link | None = None

    @property
    def cluster(self) -> int | None:
        """The number of the cluster that first answered. Other processes keep to it too."""
        return self._cluster if self._link is None else self._link.cluster

    def link(self) -> Link:
        if is_on_link_thread():
            raise Invalid(
                "a finalizer such as __del__ was run on the connection's own thread, "
                "where a call could never be answered"
            )
        return self._link or self._open()

    def note_dropped(self, claim: ClaimID, lease: float, job: str, fate: Fate) -> None:
        if self._link is not None:
            self._link.note_dropped(claim, lease, job, fate)

    def hand_on(self, claim: ClaimID) -> None:
        if self._link is not None:
            self._link.hand_on(claim)

    def _open(self) -> Link:
        with _lock:
            if self.closed:
                raise Closed("the client is closed")
            if self._link is None:
                self._link = Link(self.target, self._cluster, self.book)
                _links.add(self._link)
                _clients.add(self)
                # Not at exit, where it would run before the program's own exit handlers.
                weakref.finalize(self, self._link.begin_close).atexit = False
                sigterm.take_over()
                _close_at_end_of_process(pid)
            return self._link

    def stop_dependents(self) -> None:
        for action, client in list(before_closing.items()):
            if client is self and not is_on_link_thread():
                action()

    def close(self) -> None:
        self.stop_dependents()
        with _lock:
            self.closed = True
        if self._link is not None:
            self._link.begin_close()
            self._link.join()

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickle, (self.target, self.cluster, self.book.read())


class _Copy(Client):
    """An unpickled client. Copies share one connection, so a pool's tasks need not each connect."""

    def __init__(self, shared: Client) -> None:
        super().__init__(shared.target, shared.cluster, shared.book)
        self._shared = shared
        _copies.add(self)

    def link(self) -> Link:
        if self.closed:
            raise Closed("the client is closed")
        return self._shared.link()

    def note_dropped(self, claim: ClaimID, lease: float, job: str, fate: Fate) -> None:
        self._shared.note_dropped(claim, lease, job, fate)

    def hand_on(self, claim: ClaimID) -> None:
        self._shared.hand_on(claim)

    def close(self) -> None:
        super().close()
        with _lock:
            is_last = not any(copy._shared is self._shared and not copy.closed for copy in _copies)
            self._shared.closed |= is_last
        if is_last:
            self._shared.close()


def _unpickle(target: Target, cluster: int | None = None, learned: Sequence[str] = ()) -> Client:
    with _lock:
        shared = _unpickled.get((target, cluster))
        if shared is None or shared.closed:
            shared = _unpickled[target, cluster] = Client(target, cluster)
        shared.book.write(list(dict.fromkeys((*learned, *shared.book.read()))))
        return _Copy(shared)


@atexit.register
def close_all() -> None:
    for action in list(before_closing):
        action()
    links = list(_links)
    for link in links:
        link.begin_close()
    for link in links:
        link.join()


@functools.cache
def _close_at_end_of_process(_pid: int) -> None:
    """A process that `multiprocessing` has forked runs no `atexit` handler of its parent's."""

    def close() -> None:
        with suppress(RuntimeError):  # a child of an executor's thread tries to join itself
            threading._shutdown()  # type: ignore[attr-defined]  # its threads may use a client
        try:
            for action in before_exit:
                action()
        finally:
            close_all()

    multiprocessing = if_imported("multiprocessing")
    if not multiprocessing:
        return
    from multiprocessing.util import Finalize, register_after_fork

    def close_at_end(_: object = None) -> None:
        Finalize(None, close, exitpriority=_AFTER_CHILDREN)

    if multiprocessing.parent_process():
        close_at_end()
    elif getattr(multiprocessing.current_process(), "_inheriting", False):
        # It is importing the main module, and will drop all finalizers before it begins.
        register_after_fork(close_all, close_at_end)


sigterm = Sigterm(close_all)


def fate_of_dropped_job(started_at: float) -> int:
    """Ctrl-C costs no try, also where no `with` block has heard of it."""
    return RELEASE if sigterm.interrupted_at >= started_at else FAIL


def _before_fork() -> None:
    global forks
    forks += 1
    sigterm.before_fork()


def _after_fork_in_child() -> None:
    """Let go of the parent's connections, which would otherwise outlive it here."""
    global _lock, pid
    _lock, pid = threading.RLock(), os.getpid()
    for link in list(_links):
        link.disown()
    _links.clear()
    before_closing.clear()
    for client in list(_clients):
        client._cluster, client._link = client.cluster, None
    sigterm.after_fork_in_child()


os.register_at_fork(
    before=_before_fork,
    after_in_parent=sigterm.after_fork,
    after_in_child=_after_fork_in_child,
)
