"""The thread that runs the engine over a socket.

Callers never touch the engine. They append to a queue and wait, so an exception or a
signal handler can interrupt them anywhere without leaving shared state half changed,
and the connection is looked after while they compute.
"""

from __future__ import annotations

import os
import select
import socket
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, ClassVar

from . import _wire, errors
from ._call import Call
from ._clock import Clock
from ._dial import Dialer, Target
from ._engine import Engine
from ._fork import no_fork
from ._log import warn
from ._stream import Stream
from ._threads import start_thread

_READ_BYTES = 1 << 16
_WRITE_BYTES = 1 << 18
_FIRST_BACKOFF = 0.05
_LONGEST_BACKOFF = 2.0
# A token that once worked may be refused for a moment by a node that is catching up.
_REFUSALS_TOLERATED = 5

_LOG_OUTAGE_AFTER = 5.0
# Little more than this waits in the kernel, so a write that succeeds shows that the link works.
_UNSENT_BYTES = 1 << 17
# A Python that was built against old headers, as conda's is, has no name for this option.
_TCP_NOTSENT_LOWAT = 25 if sys.platform == "linux" else 0x201

# The threads that every call depends on. The garbage collector runs finalizers on them too.
_link_threads: set[int] = set()
os.register_at_fork(after_in_child=_link_threads.clear)


def is_on_link_thread() -> bool:
    return threading.get_ident() in _link_threads


def _as_link_thread(target: Callable[[], object]) -> None:
    _link_threads.add(threading.get_ident())
    try:
        target()
    finally:
        _link_threads.discard(threading.get_ident())
        no_fork.note_thread_exit()


def _start_dialing(dial: Callable[[], object]) -> None:
    threading.Thread(
        target=_as_link_thread, args=[dial], name="shardline dial", daemon=True
    ).start()


def _machine_name() -> str:
    """Return the name by which the cluster sends one machine's clients to one node."""
    return socket.gethostname().encode(errors="replace").decode() or "unnamed"


class Link:
    """One client identity and its connection, in one process."""

    # Set in a child of `space.work`. It runs on the caller's thread, and may wait.
    before_submit: ClassVar[Callable[[Call[Any]], None] | None] = None

    def __init__(self, target: Target, cluster: int | None) -> None:
        self.pid = os.getpid()
        self._dialer = self._trial_dialer = Dialer(target, cluster)
        client_id = int.from_bytes(os.urandom(8), "big") or 1
        self._engine = Engine(client_id, Clock(time.monotonic(), time.time()))
        self._inbox: deque[Callable[[], object]] = deque()
        self._wake_reader, self._wake_writer = socket.socketpair()
        self._wake_writer.setblocking(False)
        self._poll = select.poll()
        self._poll.register(self._wake_reader, select.POLLIN)
        self._socket: socket.socket | None = None
        self._would_block: tuple[type[OSError], ...] = (BlockingIOError,)
        if target.ca:
            import ssl

            self._would_block += (ssl.SSLWantReadError, ssl.SSLWantWriteError)
        self._stalled_write = 0  # TLS needs a write that would block repeated exactly
        self._backoff = 0.0
        self._refusals_left = 0
        self._lost_at: float | None = None
        self._is_outage_logged = False
        self._asleep = False
        self.ended = False
        self._joiners: list[threading.Lock] = []
        start_thread(partial(_as_link_thread, self._run))

    # For any thread, and for signal handlers.

    @property
    def cluster(self) -> int | None:
        return self._dialer.cluster

    @property
    def cluster_version(self) -> int:
        return self._engine.cluster_version

    @property
    def connections(self) -> int:
        """How many there have been."""
        return self._engine.connections

    def submit(self, call: Call[Any]) -> None:
        if Link.before_submit is not None:
            Link.before_submit(call)
        self._post(partial(self._engine.submit, call))

    def abandon(self, call: Call[Any], on_settled: Callable[[], object]) -> None:
        self._post(partial(self._engine.abandon, call, on_settled))

    def note_dropped(self, claim: _wire.ClaimID, lease: float, job: str) -> None:
        self._post(partial(self._engine.holdings.note_dropped, claim, lease, job))

    def hand_on(self, claim: _wire.ClaimID) -> None:
        self._post(partial(self._engine.holdings.hand_on, claim))

    def begin_close(self) -> None:
        if self.pid == os.getpid():
            self._post(self._engine.close)

    def join(self) -> None:
        """Wait for the end. Unlike Thread.join, a signal handler may do so inside another wait."""
        woken = threading.Lock()
        woken.acquire()
        self._joiners.append(woken)
        if not self.ended and not is_on_link_thread():
            woken.acquire()

    def disown(self) -> None:
        """In a forked child: close its copies of the sockets, and say nothing on them."""
        dialing = self._dialer.socket, self._trial_dialer.socket
        for sock in (self._socket, *dialing, self._wake_reader, self._wake_writer):
            if sock is not None:
                sock.close()

    def _post(self, action: Callable[[], object]) -> None:
        self._inbox.append(action)
        if self._asleep:
            with suppress(OSError):  # full, so the thread will wake; or closed, so it has ended
                self._wake_writer.send(b"\0")
        if self.ended:
            self._drain()

    def _drain(self) -> None:
        while self._inbox:
            try:
                action = self._inbox.popleft()
            except IndexError:  # after the end, several callers may be here
                return
            action()

    # The link's own thread.

    def _run(self) -> None:
        engine = self._engine
        ending: errors.ShardlineError = errors.Closed("the client was closed")
        try:
            self._redial()
            while True:
                sleep = engine.tick()
                if engine.closed:
                    break
                self._turn(sleep)
        except Exception as error:
            warn("the connection's thread failed", error)
            ending = errors.Closed(f"the client failed: {error!r}")
        engine.stop(ending)
        self.ended = True
        self._drain()
        self.disown()
        for joiner in self._joiners:
            joiner.release()

    def _turn(self, sleep: float) -> None:
        self._flush()
        # A caller appends and then reads the flag, so it is seen here or it sends a wake-up.
        self._asleep = True
        events = self._poll.poll(0 if self._inbox else sleep * 1000)
        self._asleep = False
        self._engine.clock.advance(time.monotonic())
        for fd, event in events:
            if fd == self._wake_reader.fileno():
                self._wake_reader.recv(_READ_BYTES)
            elif event != select.POLLOUT:
                self._receive()
        self._drain()

    def _flush(self) -> None:
        stream, sock = self._engine.stream, self._socket
        if stream is None or sock is None:
            return
        if stream.broken:
            self._drop(stream.broken)
            return
        while stream.outgoing:
            size = self._stalled_write or min(len(stream.outgoing), _WRITE_BYTES)
            try:
                with self._dialer.tls_calls:
                    del stream.outgoing[: sock.send(stream.outgoing[:size])]
            except self._would_block:
                self._stalled_write = size
                self._poll.modify(sock, select.POLLIN | select.POLLOUT)
                return
            except OSError as error:
                self._drop(str(error))
                return
            if self._stalled_write:
                stream.note_drained(_UNSENT_BYTES)
                self._stalled_write = 0
                self._poll.modify(sock, select.POLLIN)

    def _receive(self) -> None:
        assert self._socket is not None
        try:
            # This is more than a TLS record, so none is left half read where poll cannot see it.
            with self._dialer.tls_calls:
                data = self._socket.recv(_READ_BYTES)
            if not data:
                raise ConnectionError("the node closed the connection")
            self._engine.received(data)
        except self._would_block:
            pass
        except OSError as error:
            self._drop(str(error))
        while self._engine.advice:
            self._heed(self._engine.advice.pop(0))

    def _heed(self, advice: _wire.Message) -> None:
        stream = self._engine.stream
        if stream is None:
            return
        if advice.get("redirect"):
            self._trial_dialer = self._dialer.for_trial()
            _start_dialing(partial(self._try, advice["addrs"][0], self._hello(), stream))
        else:
            self._dialer.learn(advice["addrs"])
            self._engine.allow_moves()

    def _move(self, address: str, stream: Stream) -> None:
        if self._engine.stream is stream and not self._engine.closing:
            self._dialer.prefer(address)
            self._backoff = 0.0
            stream.broken = "the node advised another"

    def _drop(self, trouble: str) -> None:
        assert self._socket is not None
        assert self._engine.stream is not None
        if self._engine.clock.now - self._engine.stream.opened_at > _LONGEST_BACKOFF:
            self._backoff = min(self._backoff, _FIRST_BACKOFF)
        self._poll.unregister(self._socket)
        self._socket.close()
        self._socket, self._stalled_write = None, 0
        self._lost_at = self._engine.clock.now
        self._engine.disconnected(trouble)
        self._redial()

    def _hello(self) -> _wire.Message:
        hello: _wire.Message = {"version": _wire.VERSION, "client": self._engine.client_id}
        hello.update(host=_machine_name(), process=os.getpid())
        if self.cluster_version > 1:
            hello["cluster_version"] = self.cluster_version
        return hello

    def _redial(self) -> None:
        jitter = os.urandom(1)[0] / 255
        hello = {**self._hello(), "machine": _machine_name()}
        if self._engine.holdings.claims:
            hello["claims"] = list(self._engine.holdings.claims)
        dial = partial(self._dial, self._backoff * jitter, hello)
        self._backoff = min(_LONGEST_BACKOFF, max(_FIRST_BACKOFF, self._backoff * 2))
        _start_dialing(dial)

    def _connected(self, sock: socket.socket, welcome: _wire.Message) -> None:
        if self.ended:
            sock.close()
            return
        self._socket, self._refusals_left = sock, _REFUSALS_TOLERATED
        self._poll.register(sock, select.POLLIN)
        with suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _UNSENT_BYTES)
        if self._is_outage_logged:
            warn("the cluster can be reached again")
        self._lost_at, self._is_outage_logged = None, False
        self._engine.connected(welcome, can_move=len(self._dialer.addresses) > 1)

    def _not_connected(self, refusal: errors.ShardlineError | None) -> None:
        if not self.ended:
            if refusal is not None and self._refusals_left > 0:
                self._refusals_left -= 1
            elif refusal is not None:
                self._engine.fail_all(refusal)
            self._log_outage()
            self._redial()

    def _log_outage(self) -> None:
        lasted = 0 if self._lost_at is None else self._engine.clock.now - self._lost_at
        if lasted >= _LOG_OUTAGE_AFTER and self._engine.has_calls and not self._is_outage_logged:
            self._is_outage_logged = True
            warn(f"no node has answered for {lasted:.0f} s, still trying: {self._engine.trouble}")

    # A thread of its own, since name lookups and handshakes block.

    def _try(self, address: str, hello: _wire.Message, stream: Stream) -> None:
        """Follow advice only if the node would serve this client, so that no claim is at risk."""
        with suppress(OSError, errors.ShardlineError):
            self._trial_dialer.open(address, hello)[0].close()
            self._post(partial(self._move, address, stream))

    def _dial(self, delay: float, hello: _wire.Message) -> None:
        time.sleep(delay)
        failures: list[Exception] = []
        for address in self._dialer.candidates():
            if self.ended:
                return
            try:
                connection = self._dialer.open(address, hello)
            except (OSError, errors.ShardlineError) as error:
                failures.append(error)
                self._post(partial(self._engine.disconnected, f"{address}: {error}"))
            else:
                self._post(partial(self._connected, *connection))
                return
        self._dialer.read_addresses_again()
        self._post(partial(self._not_connected, _refusal(failures)))


def _refusal(failures: list[Exception]) -> errors.Refused | None:
    """Return the failure that trying again will not mend, if there is one."""
    refusals = [failure for failure in failures if isinstance(failure, errors.Refused)]
    if len(refusals) < len(failures):
        # One address may have passed to another cluster while ours is only down.
        refusals = [refusal for refusal in refusals if not isinstance(refusal, errors.Invalid)]
    return refusals[0] if refusals else None
