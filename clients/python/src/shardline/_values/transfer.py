"""Puts and gets of large values, a piece at a time. docs/internals/protocol.md has the requests."""

from __future__ import annotations

import hashlib
import io
import itertools
import os
import re
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any

from .._transport import wire
from .._transport.call import Call
from .._transport.wire import ClaimID, Message
from ..errors import Invalid, NoSpace, NoValue, TooLarge, Unavailable
from . import cache
from .calls import Calls
from .refs import Ref, ValueInfo

Source = bytes | bytearray | memoryview | str | os.PathLike[str]
_Pieces = Iterator[bytes | memoryview]

_PIECES_IN_FLIGHT = 8
# A piece comes as a tuple of one field.
_PIECE_HEAD_BYTES = 6
_TOUCH_SECONDS = 5.0
_VERSION_WITH_TURNS = 7
# A state of this size begins with an empty piece, which keeps its bytes off its claim's shard.
_LEAST_HEADLESS_BYTES = 64 << 10
# In a buffer's format, these are the names of fields, and the codes of objects and other pointers.
_FIELD_NAME, _POINTER = re.compile(":[^:]*:"), re.compile("[OPXz&]|Z(?![efdg])")


class Transfer(Calls):
    """One call on large values. It blocks, so asyncio runs it in a thread."""

    def put(self, space: str | int, source: Source, claim: ClaimID | None = None) -> str:
        """Store source in the space with that name or ID. It starts again after a long outage."""
        owner: Message = {} if claim is None else {"for_claim": claim}
        while True:
            with _open(source) as (pieces, can_repeat):
                try:
                    return str(self._put_once(space, pieces, owner))
                except NoValue as refusal:
                    if not can_repeat:
                        given_up = Unavailable(
                            "the cluster has given the put up, as it does after a long outage, "
                            "and its source cannot be read again"
                        )
                        self._client.link().meet_trouble(given_up)
                        raise given_up from refusal
                finally:
                    self.abandon()

    def put_state(
        self, space: int, claim: ClaimID, state: IO[bytes], is_awaited: Callable[[], bool]
    ) -> Message:
        """Store a job's large state, and return the `value` for its save.

        A wait for its turn is the cluster's trouble, if is_awaited says that it holds the job up.
        """
        owner = {"for_claim": claim, "as_state": True}
        while True:
            _check_size(size := state.seek(0, os.SEEK_END))
            state.seek(0)
            try:
                pieces = _read_pieces(state)
                has_turn = self._await_turn(space, claim, size, is_awaited)
                if has_turn and size >= _LEAST_HEADLESS_BYTES:
                    pieces = itertools.chain([b""], pieces)
                value: Message = self._put_once(space, pieces, owner).request(0)["value"]
                return value
            except NoValue:  # The cluster has given the put up during an outage.
                continue
            finally:
                self.abandon()

    def _await_turn(
        self, space: int, claim: ClaimID, size: int, is_awaited: Callable[[], bool]
    ) -> bool:
        """A node lets only some states be put at a time. Return False if it is too old for that."""
        ask = {"op": wire.ASK_TURN, "space": space, "for_claim": claim, "value": {"size": size}}
        while self._client.link().cluster_version >= _VERSION_WITH_TURNS:
            if self.call(dict(ask)).get("changed"):
                return True
            if is_awaited():
                self._client.link().meet_trouble("a saved state has had to wait for its turn")
        return False

    def get_state(self, space: int, claim: ClaimID, saved: Message, write: cache.Write) -> None:
        """Fetch the state that a claim's note describes."""
        ref = Ref(space, 0, saved["number"], saved.get("size", 0), saved.get("hash", b""))
        self._fetch(ref, write, {"op": wire.GET_STATE, "claim": claim})

    def is_last_state(self, space: int, claim: ClaimID, saved: Message) -> bool:
        """Whether no other save has replaced that one."""
        request = Ref(space, 0, 0, 0, b"").request(wire.GET_STATE) | {"claim": claim}
        notes = self.call(request).get("notes") or [{}]
        return bool(notes[0].get("saved", {}).get("number") == saved["number"])

    def _put_once(self, space: str | int, pieces: _Pieces, owner: Message) -> Ref:
        first = next(pieces, b"")
        begin = {"op": wire.BEGIN_PUT, "body": first, **owner}
        if isinstance(space, str):
            begun = self.call(begin, space)
        else:
            begun = self.call(begin | {"space": space})
        ref = Ref.of(begun["space"], begun["values"][0])
        digest, size = hashlib.sha256(first), len(first)
        try:
            with self.repeating(ref.request(wire.PUT_PIECE), _TOUCH_SECONDS):
                sent: deque[Call[Message]] = deque()
                for number, piece in enumerate(pieces, 1):
                    request = ref.request(wire.PUT_PIECE, number) | owner | {"body": piece}
                    sent.append(self.start(request))
                    digest.update(piece)
                    size += len(piece)
                    if len(sent) == _PIECES_IN_FLIGHT:
                        self.result(sent.popleft())
                for call in sent:
                    self.result(call)
            ref = ref._replace(size=size, hash=digest.digest())
            self.call(ref.request(wire.SEAL_PUT) | owner)
        except BaseException:
            self.send(ref.request(wire.DELETE_VALUE))  # Otherwise the cluster gives the put up.
            raise
        return ref

    def get(self, given: str | ValueInfo, *, is_used_once: bool = False) -> bytes:
        ref, fetched = Ref.parse(given), io.BytesIO()
        (self._fetch if is_used_once else self._copy)(ref, fetched.write)
        return fetched.getvalue()

    def path(self, given: str | ValueInfo) -> Path:
        """If other users can change the cache, this names a copy in the default folder."""
        folder = cache.chosen_folder()
        fetch: cache.Fetch = self._fetch
        if folder.is_shared:
            folder, fetch = cache.default_folder(), self._copy
        with self._open_cached(folder, Ref.parse(given), fetch) as file:
            return Path(file.name)

    def _copy(self, ref: Ref, write: cache.Write) -> None:
        """Go through the cache, unless the value is tiny or too large, or its files fail."""
        file = None
        try:
            if wire.UNCACHED_BYTES < ref.size <= cache.room():
                folder = cache.chosen_folder()
                file = self._open_cached(folder, ref, self._fetch)
        except OSError as error:
            if error.errno is None:  # such as a time-out
                raise
        if file is None:
            self._fetch(ref, write)
            return
        with file:
            if not folder.is_shared:
                while piece := file.read(wire.PIECE_BYTES):
                    write(memoryview(piece))
            elif not cache.copy_and_check(file, ref, write):
                raise NoValue(f"the value is damaged: {file.name} changed while it was read")

    def _open_cached(self, folder: cache.Folder, ref: Ref, fetch: cache.Fetch) -> io.BufferedReader:
        with self._reading():
            self.call(ref.request(wire.GET_PIECE) | {"check": True})
        return cache.open_value(folder, ref, fetch, self.pause)

    def _fetch(self, ref: Ref, write: cache.Write, of_state: Message | None = None) -> None:
        count, digest = max(-(-ref.size // wire.PIECE_BYTES), 1), hashlib.sha256()
        asked: deque[Call[Message]] = deque()
        with self._reading():
            for number in range(count):
                for ahead in range(number + len(asked), min(number + _PIECES_IN_FLIGHT, count)):
                    asked.append(self.start(ref.request(wire.GET_PIECE, ahead) | (of_state or {})))
                piece = memoryview(self.result(asked.popleft())["tuples"])[_PIECE_HEAD_BYTES:]
                digest.update(piece)
                write(piece)
        is_inline_state = of_state and not ref.hash
        if digest.digest() != ref.hash and not is_inline_state:
            raise NoValue("the value is damaged: its bytes do not have its reference's hash")

    @contextmanager
    def _reading(self) -> Iterator[None]:
        try:
            yield
        except NoSpace:
            raise NoValue("there is no such value; its space was dropped or emptied") from None
        finally:
            self.abandon()

    def page(self, space: str, after: ValueInfo | None) -> list[ValueInfo]:
        """Return some of the values that follow one, or the first ones. The last page is empty."""
        if after is None:
            reply = self.call({"op": wire.VALUES}, space)
        else:
            reply = self.call(Ref.parse(after).request(wire.VALUES))
        return [
            ValueInfo(str(Ref.of(reply["space"], each)), each.get("size", 0), each["stamp"] / 1000)
            for each in reply.get("values", ())
        ]

    def delete(self, given: str | ValueInfo) -> bool:
        request = Ref.parse(given).request(wire.DELETE_VALUE)
        calls = (self.start(dict(request), after_earlier_jobs=waits) for waits in (False, True))
        try:
            return any(self.result(call).get("changed") for call in calls)
        except NoSpace:
            return False


@contextmanager
def _open(source: Source) -> Iterator[tuple[_Pieces, bool]]:
    """Give the pieces, and whether they can be read again."""
    size = wire.PIECE_BYTES
    if isinstance(source, (str, os.PathLike)):
        with open(source, "rb") as file:
            _check_size(os.fstat(file.fileno()).st_size)
            yield _read_pieces(file), file.seekable()
        return
    view = view_of(source, "put")
    yield (view[start : start + size] for start in range(0, len(view), size)), True


def view_of(source: Any, taker: str) -> memoryview:
    """Return the bytes of a buffer that the method named taker was given."""
    try:
        typed = memoryview(source)
        # Like `tobytes`, this gives an array's items in C's order, however they lie in memory.
        view = typed.cast("B") if typed.c_contiguous else memoryview(typed.tobytes())
    except (TypeError, ValueError):
        raise Invalid(f"{taker} takes bytes or a file's path, not {source!r:.80}") from None
    if _POINTER.search(_FIELD_NAME.sub("", typed.format)):
        raise Invalid("this array holds only the addresses of its objects; encode or pickle them")
    _check_size(len(view))
    return view


def _read_pieces(file: IO[bytes]) -> _Pieces:
    """Only the last piece may be short, so the value ends there even if the file grows."""
    while piece := file.read(wire.PIECE_BYTES):
        yield piece
        if len(piece) < wire.PIECE_BYTES:
            return


def _check_size(size: int) -> None:
    if size > wire.MAX_VALUE_BYTES:
        raise TooLarge(f"a value has at most {wire.MAX_VALUE_BYTES >> 30} GiB")
