"""The thread that runs the engine over a socket.

Callers never touch the engine. They append to a queue and wait, so an exception or a
signal handler can interrupt them anywhere without leaving shared state half changed,
and the connection is looked after while they compute.
"""

from __future__ import annotations

import math
import operator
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
from typing import Any

from .. import errors
from .._log import warn
from .._threads import start_thread
from . import claim_lists, wire
from .addresses import AddressBook
from .backoff import Backoff
from .call import Call
from .clock import Clock
from .dial import Dialer, Target, Untrusted, is_elsewhere
from .engine import SETTLE_SECONDS, Engine
from .fork import no_fork
from .gate import Gate
from .holdings import Fate
from .inquiries import Attendant
from .stream import Stream

_READ_BYTES = 1 << 16
_WRITE_BYTES = 1 << 18
# A token that once worked may be refused for a moment by a node that is catching up.
_REFUSALS_TOLERATED = 5

_ANSWER_LASTS = 5.0
_LOG_OUTAGE_AFTER = 5.0
# A close ends by itself, unless its thread waits for a lock of the caller's, as in `logging`.
_JOIN_SECONDS = 2 * SETTLE_SECONDS
# Little more than this waits in the kernel, so a write that succeeds shows that the link works.
_UNSENT_BYTES = 1 << 17
# A Python that was built against old headers, as conda's is, has no name for this option.
_TCP_NOTSENT_LOWAT = 25 if sys.platform == "linux" else 0x201

_Opened = tuple[socket.socket, wire.Message]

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


def _machine_name() -> str:
    """Return the name by which the cluster sends one machine's clients to one node."""
    return socket.gethostname().encode(errors="replace").decode() or "unnamed"


class Link:
    """One client identity and its connection, in one process."""

    def __init__(self, target: Target, cluster: int | None, book: AddressBook) -> None:
        self.pid = os.getpid()
        self._gate = Gate.of_this_process()
        self._is_elsewhere, self._given_addresses = is_elsewhere(target), tuple(target.addresses)
        self._dialer = self._trial_dialer = Dialer(target, cluster, book)
        # It is set while the nodes that a move has named are being tried.
        self._toward_dialer: Dialer | None = None
        # The one that last answered, and until when that is believed.
        self._answered = "", 0.0
        # Until then the client may leave its cluster, since another's stray node serves nothing.
        self._is_bound = cluster is not None
        self._is_trying = False
        self._next_dial: Callable[[], object] | None = None
        self._dial_wanted = threading.Semaphore(0)
        client_id = int.from_bytes(os.urandom(8), "big") or 1
        self._engine = Engine(client_id, Clock(time.monotonic(), time.time()))
        self._engine.replaces_token = lambda: self._dialer.replaces_token()
        self._engine.busy_at = lambda: self._dialer.busy_at
        self._engine.meet_trouble = self.meet_trouble
        self._inbox: deque[Callable[[], object]] = deque()
        self._wake_reader, self._wake_writer = socket.socketpair()
        self._wake_writer.setblocking(False)
        self._poll = select.poll()
        self._poll.register(self._wake_reader, select.POLLIN)
        self._socket: socket.socket | None = None
        self._attendant: Attendant | None = None
        if self._gate is not None and (attending := self._gate.attend()):
            self._attendant = Attendant(attending, self._engine, self._is_elsewhere)
            self._poll.register(attending, select.POLLIN)
        self._would_block: tuple[type[OSError], ...] = (BlockingIOError,)
        if target.ca:
            import ssl

            self._would_block += (ssl.SSLWantReadError, ssl.SSLWantWriteError)
        self._stalled_write = 0  # TLS needs a write that would block repeated exactly
        self._backoff = Backoff()
        self._refusals_left = 0
        self._lost_at: float | None = None
        self._is_outage_logged = False
        # An outage that outlasts one of these fails every call. Any thread may change the list.
        self.outage_limits: list[float] = []
        self._asleep = False
        self.ended = False
        self._joiners: list[threading.Lock] = []
        # Later, the system or an exiting interpreter might refuse a thread.
        start_thread(partial(_as_link_thread, self._dial_when_wanted))
        try:
            start_thread(partial(_as_link_thread, self._run))
        except RuntimeError:
            self._dial_wanted.release()
            raise

    # For any thread, and for signal handlers.

    @property
    def cluster(self) -> int | None:
        stream = self._engine.stream
        return self._dialer.cluster if (stream and stream.binds) or self._is_bound else None

    @property
    def settle_seconds(self) -> float:
        return self._engine.settle_seconds

    @property
    def cluster_version(self) -> int:
        return self._engine.cluster_version

    @property
    def troubled_at(self) -> float:
        return self._engine.troubled_at

    @property
    def connections(self) -> int:
        """How many there have been."""
        return self._engine.connections

    def submit(self, call: Call[Any]) -> None:
        if self._gate is not None:
            self._gate.pass_through(call)
        self._post(partial(self._engine.submit, call))

    def meet_trouble(self, trouble: object) -> None:
        """Note the cluster's trouble, which then costs the running job no try."""
        self._engine.troubled_at = time.monotonic()
        if isinstance(trouble, errors.Unavailable) and not self.connections:
            trouble._doubtful_at = self._given_addresses
        # If such addresses are other names for the worker's nodes, it meets their outage itself.
        may_have_wrong_addresses = self._is_elsewhere and not self.connections
        if self._gate is not None and not may_have_wrong_addresses:
            self._gate.tell_of_trouble(trouble)

    def abandon(self, call: Call[Any], on_settled: Callable[[], object]) -> None:
        self._post(partial(self._engine.abandon, call, on_settled))

    def note_dropped(
        self, claim: wire.ClaimID, lease: float, job: str, fate: Fate = lambda: wire.FAIL
    ) -> None:
        self._post(partial(self._engine.holdings.note_dropped, claim, lease, job, fate))

    def release(self, claim: wire.ClaimID, on_settled: Callable[[], object]) -> None:
        self._post(partial(self._engine.release, claim, on_settled))

    def repeat(self, request: wire.Message, every: float, is_over: Callable[[], bool]) -> None:
        self._post(partial(self._engine.repeat, request, every, is_over))

    def pin_spaces(self) -> None:
        self._engine.pins_spaces = True

    def note_vain_wait(self) -> None:
        self._engine.note_vain_wait()

    def hand_on(self, claim: wire.ClaimID) -> None:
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
            woken.acquire(timeout=_JOIN_SECONDS)

    def disown(self) -> None:
        """In a forked child: close its copies of the sockets, and say nothing on them."""
        dialers = self._dialer, self._trial_dialer, self._toward_dialer
        dialing = [dialer.socket for dialer in dialers if dialer is not None]
        attending = self._attendant.socket if self._attendant else None
        for sock in (self._socket, *dialing, attending, self._wake_reader, self._wake_writer):
            if sock is not None:
                sock.close()
        self._dialer.left_open.close_all()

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
        self._dial_wanted.release()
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
            elif self._attendant is not None and fd == self._attendant.socket.fileno():
                if not self._attendant.receive():
                    self._poll.unregister(fd)
            elif event != select.POLLOUT:
                self._receive()
        self._drain()

    def _flush(self) -> None:
        stream, sock = self._engine.stream, self._socket
        if stream is None or sock is None:
            return
        if stream.broken:
            if not (stream.try_first and self._dialer.prefer_once(stream.toward[0])):
                self._head_toward(stream.toward)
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

    def _heed(self, advice: wire.Message) -> None:
        stream = self._engine.stream
        if stream is None:
            return
        if advice.get("redirect"):
            if not self._is_trying:
                self._start_trial(advice["addrs"][0], stream)
        else:
            self._dialer.learn(advice["addrs"])
            self._engine.allow_moves()

    def _start_trial(self, address: str, stream: Stream) -> None:
        self._trial_dialer, self._is_trying = self._dialer.for_trial(), True
        try:
            start_thread(
                partial(_as_link_thread, partial(self._try, address, self._hello(), stream))
            )
        except RuntimeError:  # the old node goes on serving
            self._is_trying = self._engine.is_paused = False

    def _move(
        self, address: str, hello: wire.Message, stream: Stream, opened: _Opened | None
    ) -> None:
        """Leave the old node only for a connection that already holds every claim.

        Native code can make each step of connecting last longer than a lease.
        """
        engine = self._engine
        self._is_trying = engine.is_paused = False
        if opened is None:
            return
        has_too_many = len(engine.holdings.claims) > claim_lists.MAX_LISTED
        if engine.stream is not stream or engine.closing or has_too_many:
            opened[0].close()
        elif engine.holdings.claims.keys() - hello.get("claims", ()):
            opened[0].close()
            engine.is_paused = True  # so that the claims stop changing
            self._start_trial(address, stream)
        else:
            self._disconnect("the node advised another")
            self._dialer, self._trial_dialer.is_trial = self._trial_dialer, False
            self._connected(hello, *opened)

    def _head_toward(self, addresses: list[str]) -> None:
        """Go out of turn only to a named node that has just answered, since the others may be dead.

        They are tried while the client moves as it would without them, so its next move gains.
        """
        answered, until = self._answered
        if answered in addresses and time.monotonic() < until:
            self._dialer.preferred, self._answered = answered, ("", 0.0)
        elif addresses and self._toward_dialer is None:
            hello = {k: v for k, v in self._hello().items() if k not in ("claims", "machine")}
            dialer = self._toward_dialer = self._dialer.for_trial()
            try:
                trial = partial(self._try_toward, dialer, addresses, hello)
                start_thread(partial(_as_link_thread, trial))
            except RuntimeError:
                self._toward_dialer = None

    def _drop(self, trouble: str) -> None:
        assert self._engine.stream is not None
        self._backoff.note_loss(self._engine.clock.now - self._engine.stream.opened_at)
        self._disconnect(trouble)
        if not self._is_bound:
            self._dialer.cluster, self._engine.cluster_version = None, 0
        self._redial()

    def _disconnect(self, trouble: str) -> None:
        assert self._socket is not None
        assert self._engine.stream is not None
        self._is_bound |= self._engine.stream.binds
        self._poll.unregister(self._socket)
        if self._engine.stream.is_silent and self._engine.holdings.claims:
            self._dialer.left_open.add(self._socket)
        else:
            self._socket.close()
        self._socket, self._stalled_write = None, 0
        self._lost_at, self._engine.is_paused = self._engine.clock.now, False
        self._engine.disconnected(trouble)

    def _hello(self) -> wire.Message:
        hello: wire.Message = {"version": wire.VERSION, "client": self._engine.client_id}
        hello.update(host=_machine_name(), machine=_machine_name(), process=os.getpid())
        hello.update(resends=True, receipts=True, pauses=True, confirms=True)
        if self._engine.holdings.claims:
            hello["claims"] = claim_lists.for_hello(self._engine.holdings)
        if self._dialer.cluster:
            hello["cluster"] = self._dialer.cluster
        if self.cluster_version:
            hello["cluster_version"] = self.cluster_version
        return hello

    def _redial(self) -> None:
        pause = self._backoff.next_pause(self._engine.holdings.shortest_lease)
        self._next_dial = partial(self._dial, pause, self._hello())
        self._dial_wanted.release()

    def _connected(self, hello: wire.Message, sock: socket.socket, welcome: wire.Message) -> None:
        if self.ended:
            sock.close()
            return
        self._socket, self._refusals_left = sock, _REFUSALS_TOLERATED
        self._dialer.left_open.close_all()
        self._poll.register(sock, select.POLLIN)
        with suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _UNSENT_BYTES)
        if self._is_outage_logged:
            warn("the cluster can be reached again")
        self._lost_at, self._is_outage_logged = None, False
        can_move, claims = len(self._dialer.addresses) > 1, hello.get("claims", ())
        self._engine.connected(welcome, can_move, self._dialer.greeting_seconds, claims)

    def _not_connected(self, refusal: errors.ShardlineError | None) -> None:
        if not self.ended:
            if refusal is not None and self._refusals_left > 0:
                self._refusals_left -= 1
            elif refusal is not None:
                self._engine.fail_all(refusal)
            self._meet_outage()
            self._heed_outage()
            self._redial()

    def _meet_outage(self) -> None:
        if self._engine.has_calls:
            self.meet_trouble(self._engine.trouble)

    def _heed_outage(self) -> None:
        lasted = 0 if self._lost_at is None else self._engine.clock.now - self._lost_at
        if lasted >= min(self.outage_limits.copy(), default=math.inf):
            self._engine.fail_all(errors.Unreachable(f"no node has answered for {lasted:.0f} s"))
        if lasted >= _LOG_OUTAGE_AFTER and self._engine.has_calls and not self._is_outage_logged:
            self._is_outage_logged = True
            warn(f"no node has answered for {lasted:.0f} s, still trying: {self._engine.trouble}")

    # Other threads, since name lookups and handshakes block.

    def _dial_when_wanted(self) -> None:
        while self._dial_wanted.acquire() and not self.ended and self._next_dial is not None:
            self._next_dial()
        self._dialer.left_open.close_all()

    def _try(self, address: str, hello: wire.Message, stream: Stream) -> None:
        opened = None
        try:
            with suppress(OSError, errors.ShardlineError):
                opened = self._trial_dialer.open(address, hello)
        finally:
            self._post(partial(self._move, address, hello, stream, opened))

    def _try_toward(self, dialer: Dialer, addresses: list[str], hello: wire.Message) -> None:
        try:
            answered = dialer.first_to_answer(addresses, hello)
            self._answered = answered, time.monotonic() + _ANSWER_LASTS
        finally:
            self._toward_dialer = None

    def _dial(self, delay: float, hello: wire.Message) -> None:
        time.sleep(delay)
        failures: list[Exception] = []
        # A silent node is the cluster's trouble only once no other has answered either.
        untried, has_scouted, is_outage = self._dialer.candidates(), False, False
        while untried:
            if self.ended:
                return
            self._dialer.left_open.close_old()
            address = untried.pop(0)
            try:
                connection = self._dialer.open(address, hello)
            except (OSError, errors.ShardlineError) as error:
                if isinstance(error, errors.Unauthorized) and self._dialer.read_token_again():
                    untried.insert(0, address)
                    continue
                failures.append(error)
                self._post(partial(self._engine.disconnected, f"{address}: {error}"))
                if isinstance(error, TimeoutError) and len(untried) > 2 and not has_scouted:
                    running = self._dialer.find_running(untried)
                    has_scouted, is_outage = True, running is None
                    untried.sort(key=partial(operator.ne, running))
                if is_outage:
                    self._post(self._meet_outage)
            else:
                self._post(partial(self._connected, hello, *connection))
                return
        self._dialer.read_addresses_again()
        self._post(partial(self._not_connected, _refusal(failures, self._dialer.cluster)))


def _refusal(failures: list[Exception], cluster: int | None) -> errors.Refused | None:
    """Return the failure that trying again will not mend, if there is one."""
    refusals = [failure for failure in failures if isinstance(failure, errors.Refused)]
    if len(refusals) < len(failures):
        # One address may have passed to another cluster while ours is only down.
        strangers = (Untrusted, errors.Forbidden, errors.VersionMismatch) if cluster else ()
        refusals = [each for each in refusals if not isinstance(each, (errors.Invalid, *strangers))]
    return refusals[0] if refusals else None
