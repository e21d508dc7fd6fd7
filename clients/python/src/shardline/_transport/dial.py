"""Where the cluster is, and how to open a connection to one of its nodes."""

from __future__ import annotations

import contextlib
import copy
import itertools
import math
import os
import selectors
import socket
import time
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, NamedTuple

from .. import errors
from . import owner, scout, wire
from .addresses import AddressBook
from .backoff import random_fraction
from .fork import no_fork
from .left_open import LeftOpen

if TYPE_CHECKING:
    import ssl

DEFAULT_ADDRESS = "127.0.0.1:7400"
# Every node's certificate carries this name, whatever its address.
_CERTIFICATE_NAME = "shardline"
_BAD_DATES = (9, 10)  # OpenSSL's X509_V_ERR_CERT_NOT_YET_VALID and X509_V_ERR_CERT_HAS_EXPIRED
_REDIRECT_TRIES = 4
_SCOUTED = 16
# A node gets this long for each step of connecting, and two to three times as long after a failure.
_LEAST_WAIT = 0.5
_MOST_WAIT = 16.0
_TRIAL_WAIT = 5.0
# This allows for packets that take 1.5 s each way. The kernel repeats a try to connect ever more
# seldom, so a longer wait would be late to see a cut link return.
_CONNECT_WAIT = 3.25
# A node gets at least this long for its welcome, once its TLS handshake has shown that it is alive.
_WELCOME_WAIT = 2.0
# A node with a crowd sends a byte now and then while a TLS handshake waits for its turn. Each earns
# it _SIGN_WAIT, up to _LONGEST_QUEUE in all.
_SIGN_WAIT, _LONGEST_QUEUE = 3.0, 10.0
# Those bytes begin every TLS server's answer: a handshake record, and its version.
_SIGNS = b"\x16\x03\x03"
# Moves that are closer together than this are one search for a node that can serve.
_SEARCH_GAP = 4.0
_CANNOT_ROTATE = (
    "the token has been revoked, and this node cannot let the client go on with "
    "its connection file's new one; start the client again"
)

Addresses = str | Sequence[str] | None
Path = str | os.PathLike[str] | None


class Untrusted(errors.Unauthorized):
    """A node's certificate is not this cluster's."""


class Target(NamedTuple):
    """Everything needed to connect. It can be pickled."""

    addresses: tuple[str, ...]
    token: str
    ca: str  # PEM; empty for no TLS
    address_file: str = ""  # the connection file, if the addresses came from it
    token_file: str = ""  # the connection file, if the token came from it


def find_target(addresses: Addresses, token: str | None, credentials: Path) -> Target:
    """Take each setting from its argument, else the environment, else the connection file."""
    path = credentials or os.environ.get("SHARDLINE_CREDENTIALS")
    saved = read_connection_file(path) if path else Target((), "", "")
    given = addresses or os.environ.get("SHARDLINE_ADDR") or saved.addresses or DEFAULT_ADDRESS
    listed = given.replace(",", " ").split() if isinstance(given, str) else given
    cleaned = tuple(map(str, listed))
    for address in cleaned or ("",):
        _split(address)
    token = token or os.environ.get("SHARDLINE_TOKEN")
    token_file = os.path.abspath(path) if path and not token else ""
    address_file = os.path.abspath(path) if path and given is saved.addresses else ""
    return Target(cleaned, token or saved.token, saved.ca, address_file, token_file)


def token_on_file(target: Target) -> str:
    """Return the token that target's connection file has now, or an empty string."""
    if target.token_file and target.ca:
        with contextlib.suppress(errors.Invalid):
            saved = read_connection_file(target.token_file)
            # With another authority, the token is another cluster's secret.
            if saved.ca == target.ca and isinstance(saved.token, str):
                return saved.token
    return ""


def find_cluster(target: Target) -> int | None:
    """Return the cluster of the worker that runs this program, if target shares its addresses."""
    number = os.environ.get("SHARDLINE_CLUSTER", "").partition("@")[0]
    try:
        cluster = int(number or "0", 16) or None
    except ValueError:
        raise errors.Invalid(f"SHARDLINE_CLUSTER is not a cluster's number: {number!r}") from None
    return None if is_elsewhere(target) else cluster


def is_elsewhere(target: Target) -> bool:
    """Say whether a worker runs this program, and target has none of its addresses."""
    addresses = workers_addresses()
    return bool(addresses) and set(addresses).isdisjoint(target.addresses)


def workers_addresses() -> list[str]:
    """Return the nodes of the worker that runs this program, if one does."""
    _, has_addresses, addresses = os.environ.get("SHARDLINE_CLUSTER", "").partition("@")
    return addresses.split(",") if has_addresses else _kept_addresses


_kept_addresses: list[str] = []


def keep_workers_addresses() -> None:
    """Call this before a worker's child gets its program's environment back."""
    _kept_addresses[:] = workers_addresses()


def find_space(name: str | None) -> str:
    return (os.environ.get("SHARDLINE_SPACE") or "default") if name is None else name


def read_connection_file(path: str | os.PathLike[str]) -> Target:
    import json

    try:
        with open(path, "rb") as file:
            saved = json.load(file)
        return Target(tuple(saved.get("addrs") or ()), saved.get("token", ""), saved.get("ca", ""))
    except (OSError, ValueError, AttributeError, TypeError) as error:
        raise errors.Invalid(f"cannot read the connection file {path}: {error}") from None


def _split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (port.isdecimal() and 0 < int(port) < 65536) or "/" in host:
        raise errors.Invalid(f"{address!r} is not an address of the form host:port")
    return host.strip("[]") or "127.0.0.1", int(port)


def _tls_context(ca: str) -> ssl.SSLContext:
    import ssl

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # This lets OpenSSL 3 resume the session of a node that died. Frames show a cut anyway.
    context.options |= getattr(ssl, "OP_IGNORE_UNEXPECTED_EOF", 0)
    try:
        context.load_verify_locations(cadata=ca)
    except (ssl.SSLError, TypeError) as error:
        raise errors.Invalid(f'the connection file\'s "ca" is no certificate: {error}') from None
    return context


class Dialer:
    """Opens connections, one at a time, to the nodes of one cluster."""

    def __init__(
        self, target: Target, cluster: int | None = None, book: AddressBook | None = None
    ) -> None:
        self._book = book or AddressBook()
        self.addresses = list(dict.fromkeys((*target.addresses, *self._book.read())))
        # The socket being opened, so that a forked child can close its copy.
        self.socket: socket.socket | None = None
        self.left_open = LeftOpen()
        self._target = target
        with no_fork:
            self._tls = _tls_context(target.ca) if target.ca else None
        # Every read and write of this dialer's sockets goes inside it.
        self.tls_calls = no_fork if target.ca else contextlib.nullcontext()
        self._checks_owner = not target.ca and os.environ.get(owner.TRUST_VARIABLE) != "1"
        # The number of the only cluster that may serve, once that is known.
        self.cluster = cluster
        # The token of the last connection, that of the first, and what shards know the client as.
        self._used_token = self._first_token = ""
        self._known_as: int | None = None
        self._last = ""
        # An address that the next round of tries begins with.
        self.preferred = ""
        # The addresses that have been tried, the latest last.
        self._tried: tuple[str, ...] = ()
        # The nodes that the latest search has left or tried out of turn, and when it last moved.
        self._searched: frozenset[str] = frozenset()
        self._searched_at = 0.0
        # Any node resumes another's handshake.
        self._tls_session: ssl.SSLSession | None = None
        self._wait = _LEAST_WAIT
        # A trial's greeting has no number, since the client may stay where it is.
        self._numbers, self.is_trial = itertools.count(1), False
        # How long the last connection took to open.
        self.greeting_seconds = 0.0
        # When a node last showed that it is alive, but crowded or full.
        self.busy_at = -math.inf

    def candidates(self) -> list[str]:
        """Take the nodes in turn, since several may accept a client that they cannot serve.

        Those never tried come first, and are shuffled so that clients spread out.
        A firewall may hide all but those that the user gave. So they come next after the first,
        and before all others until a connection has been made.
        """
        turns = {each: turn for turn, each in enumerate((*self._tried, self._last))}
        order = sorted(self.addresses, key=lambda each: (turns.get(each, -1), os.urandom(4)))
        free = 1 if self._last else 0
        order[free:] = sorted(order[free:], key=lambda each: each not in self._target.addresses)
        preferred, self.preferred = self.preferred, ""
        return list(dict.fromkeys((preferred, *order))) if preferred else order

    def find_running(self, addresses: list[str]) -> str | None:
        """Choose the next address after a time-out, since trying a dead zone's takes long."""
        with contextlib.suppress(OSError, errors.Invalid):
            return scout.first_running({each: _split(each) for each in addresses[:_SCOUTED]})
        return None

    def prefer_once(self, address: str) -> bool:
        """Begin the next round with address, unless the search for a node has been there."""
        now = time.monotonic()
        searched = self._searched if now - self._searched_at < _SEARCH_GAP else frozenset()
        self._searched, self._searched_at = searched | {self._last, address}, now
        if address not in searched:
            self.preferred = address
        return address not in searched

    def learn(self, addresses: Sequence[str]) -> None:
        """Replace the addresses that nodes have named."""
        self.addresses = list(dict.fromkeys((*self._target.addresses, *addresses)))
        self._book.write(list(dict.fromkeys((*addresses, *self._target.addresses))))

    def read_addresses_again(self) -> None:
        """Follow a cluster to other hosts, which a parent process or the connection file names."""
        self.addresses = list(dict.fromkeys((*self.addresses, *self._book.read())))
        if not self._target.address_file:
            return
        with contextlib.suppress(errors.Invalid):  # it may be half written
            listed = tuple(map(str, read_connection_file(self._target.address_file).addresses))
            for address in listed:
                _split(address)
            self._target = self._target._replace(addresses=listed)
            self.learn(self.addresses)

    def read_token_again(self) -> bool:
        """Take a new token from the connection file, and say whether there was one."""
        token = token_on_file(self._target)
        if token in ("", self._target.token):
            return False
        self._target = self._target._replace(token=token)
        return True

    def replaces_token(self) -> bool:
        """Say whether the next connection will have another token than the present one."""
        return self._target.token != self._used_token or self.read_token_again()

    def for_trial(self) -> Dialer:
        """Return a dialer that another thread may use to try a node of the same cluster."""
        trial = copy.copy(self)
        trial.socket, trial._wait, trial.is_trial = None, _TRIAL_WAIT, True
        return trial

    def first_to_answer(self, addresses: Sequence[str], hello: wire.Message) -> str:
        """Greet the nodes in turn, and return the first that would serve, or an empty string."""
        for address in addresses[:_REDIRECT_TRIES]:
            self._wait = _LEAST_WAIT  # so that a dead one does not hide the next
            with contextlib.suppress(OSError, errors.ShardlineError):
                sock = self._open(address, hello)[0]
                sock.close()
                return address
        return ""

    def open(self, address: str, hello: wire.Message) -> tuple[socket.socket, wire.Message]:
        """Connect and exchange greetings. Raises OSError, or a refusal that will not pass."""
        sock, welcome = self._open(address, hello)
        if not welcome.get("redirect"):
            return sock, welcome
        sock.close()
        for gateway in welcome.get("addrs", ())[:_REDIRECT_TRIES]:
            with contextlib.suppress(OSError, errors.Refused):
                return self._open(gateway, hello)
        return self._open(address, hello)  # it serves a client that can reach no other

    def _open(self, address: str, hello: wire.Message) -> tuple[socket.socket, wire.Message]:
        self._tried = (*(each for each in self._tried if each != address), address)
        began = time.monotonic()
        try:
            connection = self._greet(address, hello)
        except TimeoutError:
            self._wait = min((2 + random_fraction()) * self._wait, _MOST_WAIT)
            raise
        self._wait, self.greeting_seconds = _LEAST_WAIT, time.monotonic() - began
        return connection

    def _greet(self, address: str, hello: wire.Message) -> tuple[socket.socket, wire.Message]:
        token = self._target.token
        has_rotated = self._first_token not in ("", token)
        if token and self._tls is not None:  # no node takes one in the clear
            hello = {**hello, "token": token}
            if has_rotated:
                hello["first_token"] = self._first_token
        if not self.is_trial:
            hello = {**hello, "number": next(self._numbers)}
        sock, has_listed_claims = self._connect(address), False
        try:
            if self._checks_owner:
                owner.require_own_listener(sock)
            with self.tls_calls:
                if self._tls is not None:
                    sock = self.socket = self._tls.wrap_socket(
                        sock,
                        server_hostname=_CERTIFICATE_NAME,
                        session=self._tls_session,
                        do_handshake_on_connect=False,
                    )
                    _shake_hands(sock, self._wait, self._note_busy)
                    sock.settimeout(wait := max(self._wait, _WELCOME_WAIT))
                # A node that has shown its certificate counts as busy until it answers.
                busy_at = self.busy_at
                if self._tls is not None:
                    self.busy_at = time.monotonic() + wait
                has_listed_claims = "claims" in hello and not self.is_trial
                sock.sendall(wire.PREAMBLE + wire.frame(hello))
                size = wire.body_size(_read(sock, wire.HEADER_BYTES))
                welcome, self.busy_at = wire.parse(_read(sock, size)), busy_at
                self._tls_session = getattr(sock, "session", None)
            self._accept(welcome)
            # Repeated requests would run twice if the shards took this for another client.
            if has_rotated and "client" in welcome and welcome["client"] != self._known_as:
                raise errors.Unauthorized(_CANNOT_ROTATE)
        except Exception as error:
            if has_listed_claims and isinstance(error, TimeoutError):
                self.left_open.add(sock)
            else:
                sock.close()
            # A certificate outside its dates is an outage, which time or a renewal will end.
            is_outage = self.cluster is not None and getattr(error, "verify_code", 0) in _BAD_DATES
            if not is_outage and (reason := getattr(error, "verify_message", None)):
                message = f"{address}: {reason}; is the connection file this cluster's?"
                raise Untrusted(message) from None
            raise
        self._last, self._used_token = address, token
        if "client" in welcome and not has_rotated:
            self._first_token, self._known_as = token, welcome["client"]
        sock.setblocking(False)
        return sock, welcome

    def _note_busy(self) -> None:
        self.busy_at = time.monotonic()

    def _connect(self, address: str) -> socket.socket:
        failure = OSError("the name has no address")
        host, port = _split(address)
        with no_fork:
            # As bytes, the name is looked up without loading the IDNA codec.
            found = socket.getaddrinfo(host.encode(), port, type=socket.SOCK_STREAM)
        for family, kind, _, _, where in found:
            sock = self.socket = socket.socket(family, kind)
            try:
                sock.settimeout(min(self._wait, _CONNECT_WAIT))
                sock.connect(where)
                sock.settimeout(self._wait)
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            except OSError as error:
                sock.close()
                failure = error
            else:
                return sock
        raise failure

    def _accept(self, welcome: wire.Message) -> None:
        code, message = welcome.get("code"), welcome.get("message", "")
        if self.cluster in (None, welcome.get("cluster")) and "addrs" in welcome:
            self.learn(welcome["addrs"])
        if code in ("unauthorized", "forbidden", "version"):
            raise errors.from_code(code, message)
        if code == "overloaded":
            self._note_busy()
        if code:
            raise ConnectionError(message)
        if self.cluster not in (None, welcome.get("cluster")):
            raise errors.Invalid(
                "the nodes now belong to another cluster than this client began with"
            )
        if (version := welcome.get("cluster_version", 1)) < wire.OLDEST_CLUSTER_VERSION:
            raise errors.VersionMismatch(
                f"the cluster has version {version}, and this library needs "
                f"{wire.OLDEST_CLUSTER_VERSION}; upgrade every node to release 0.5 or later"
            )
        self.cluster = welcome.get("cluster")


def _shake_hands(sock: ssl.SSLSocket, wait: float, note_sign: Callable[[], None]) -> None:
    """Give up after wait, unless the node shows signs of life."""
    import ssl

    deadline = time.monotonic() + wait
    latest, heard = deadline + _LONGEST_QUEUE, b""
    sock.setblocking(False)
    with selectors.DefaultSelector() as selector:
        selector.register(sock, selectors.EVENT_READ)
        while True:
            try:
                return sock.do_handshake()
            except ssl.SSLWantReadError:
                awaited = selectors.EVENT_READ
            except ssl.SSLWantWriteError:
                awaited = selectors.EVENT_WRITE
            selector.modify(sock, awaited)
            if not selector.select(deadline - time.monotonic()):
                raise TimeoutError("the TLS handshake timed out")
            deadline = min(max(deadline, time.monotonic() + _SIGN_WAIT), latest)
            if awaited == selectors.EVENT_READ and len(heard) < len(_SIGNS):
                # The plain socket's method looks beneath TLS.
                heard += (news := socket.socket.recv(sock, len(_SIGNS) + 1, socket.MSG_PEEK))
                if news and _SIGNS.startswith(heard):
                    note_sign()


def _read(sock: socket.socket, size: int) -> bytearray:
    data = bytearray()
    while len(data) < size:
        piece = sock.recv(size - len(data))
        if not piece:
            raise ConnectionError("no greeting (a node with TLS needs a connection file)")
        data += piece
    return data
