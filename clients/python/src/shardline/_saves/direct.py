"""The saves of a job that this process has claimed itself.

A job hands over a state and goes on. Only its newest waits, and a thread sends it at about the pace
that journal/workers/pace-of-saves.md gives for the worker loop.
"""

from __future__ import annotations

import io
import math
import shutil
import tempfile
import threading
import time
import weakref
from pathlib import Path
from typing import IO, NamedTuple

from .._log import warn
from .._threads import start_thread
from .._transport import lifecycle, wire
from .._transport.call import Steps, seconds
from .._transport.lifecycle import Client
from .._transport.wire import ClaimID, Message
from .._values.transfer import Source, Transfer
from ..errors import (
    ClaimLost,
    Closed,
    Invalid,
    NoSpace,
    NoValue,
    OutcomeUnknown,
    Overloaded,
    ShardlineError,
    Timeout,
    Unavailable,
    VersionMismatch,
    from_code,
)
from . import LAST_SAVE_SECONDS, files

# The time between saves is this process's age divided by the first, within the other two.
_PERIODS_IN_AGE, _SHORTEST_PERIOD, _LONGEST_PERIOD = 100, 0.05, 60.0
# A job rests for this many times as long as its last save took.
_RESTS_FOR_EACH_SAVE = 4
_RETRY_SECONDS = 0.5
_POLL_SECONDS = 0.005
_PASSING = Overloaded, OutcomeUnknown, Timeout, Unavailable
_SHADOWED = "shadowed"
_VERSION_WITH_SAVES = 6
_HIGHEST_SERIAL = 2**63 - 1

_born_at = time.monotonic()


class _Draft(NamedTuple):
    serial: int
    ran_ms: int
    state: IO[bytes]


class Saves:
    """Any thread may use it."""

    def __init__(
        self, client: Client, space: int, claim: ClaimID, saved: Message | None, started_at: float
    ) -> None:
        self.pid = lifecycle.pid
        self._client, self._space, self._claim = client, space, claim
        self._saved, self._started_at = saved, started_at
        self._path: Path | None = None
        self._bytes: bytes | None = None
        self._fetching = threading.RLock()
        # It guards the rest. A signal handler may save while the main thread is doing so.
        self._changed = threading.Condition(threading.RLock())
        self._waiting: _Draft | None = None
        self._is_sending = self._is_shadowed = self._has_ended = False
        # The serials of the last save that was made, is not to wait, was stored and was refused.
        self._made = self._hurried = self._stored = self._refused = 0
        self._refusal: Exception | None = None
        # It is added to the serials that are sent, to get above those of other processes.
        self._lead = 0
        self._due_at = started_at + _period()
        self._sender = Transfer(client, None)

    def path(self, fetch: Transfer) -> Path | None:
        """Return a copy of the state from which this run began, which lasts while the job does."""
        with self._fetching:
            if self._saved is not None and self._path is None:
                folder = tempfile.mkdtemp(prefix="shardline-saved-")
                self._remove = weakref.finalize(self, _remove_own, folder, self.pid)
                lifecycle.before_closing[self._remove] = self._client
                path = Path(folder, "saved")
                try:
                    with path.open("wb") as file:
                        is_whole = self._fetch(fetch, file)
                    if not is_whole:
                        self._remove_copy()
                        return None
                    files.unpack(path)
                except BaseException:
                    self._remove_copy()
                    raise
                self._path = path
            return self._path

    def read(self, fetch: Transfer) -> bytes | None:
        """Return the bytes of that state."""
        with self._fetching:
            if self._saved is not None and self._bytes is None:
                fetched = io.BytesIO()
                if self._fetch(fetch, fetched):
                    self._bytes = fetched.getvalue()
            return None if self._bytes is None else files.unless_folder(self._bytes)

    def _fetch(self, fetch: Transfer, sink: IO[bytes]) -> bool:
        """Return False if the state has lost a piece, as it can in a recovery."""
        assert self._saved is not None
        try:
            if self._bytes is not None:
                sink.write(self._bytes)
            elif self._path is not None:
                sink.write(files.read(self._path))
            else:
                fetch.get_state(self._space, self._claim, self._saved, sink.write)
        except NoValue:
            if fetch.is_last_state(self._space, self._claim, self._saved):
                warn("the cluster has lost this job's state, so it starts from the beginning")
                self._saved = None
                return False
            if not self._made:
                raise
            raise Invalid(
                "this run has replaced the state from which it began; "
                "read that before the first save"
            ) from None
        return True

    def _remove_copy(self) -> None:
        lifecycle.before_closing.pop(self._remove, None)
        self._remove()

    def save(self, source: Source, *, hurry: bool) -> int:
        """Take a copy of the state, and return its serial."""
        if 0 < self._client.link().cluster_version < _VERSION_WITH_SAVES:
            raise VersionMismatch("jobs can save their progress once every node has release 0.6")
        state = _copy(source)
        ran_ms = (self._saved or {}).get("ran_ms", 0)
        ran_ms += int(1000 * (time.monotonic() - self._started_at))
        with self._changed:
            if self._has_ended:
                state.close()
                raise ClaimLost("the job's claim has ended, so its state was not saved")
            # By the wall clock, so that a process which is passed the job seldom has to send twice.
            serial = self._made = max(self._made + 1, time.time_ns() // 1000)
            self._replace_waiting(_Draft(serial, ran_ms, state))
            if hurry:
                self._hurry()
            if not self._is_sending:
                start_thread(self._send_all)
                self._is_sending = True
                lifecycle.before_closing[self._flush_at_close] = self._client
        return serial

    def confirmed(self, serial: int, timeout: float | None) -> Steps[None]:
        """Return once this save or a newer one is stored."""
        limit = math.inf if timeout is None else time.monotonic() + seconds("timeout", timeout)
        while self._stored < serial:
            if self._refused >= serial and self._refusal is not None:
                raise self._refusal
            if self._has_ended:
                raise ClaimLost("the job's claim has ended, so its state was not saved")
            if time.monotonic() > limit:
                raise OutcomeUnknown("the save is not confirmed yet, and may still be stored")
            yield _POLL_SECONDS

    def flush(self, timeout: float | None) -> Steps[None]:
        """Wait until the newest state is stored or refused, or a second copy keeps it out."""
        limit = math.inf if timeout is None else time.monotonic() + seconds("timeout", timeout)
        with self._changed:
            self._is_shadowed = False
            self._hurry()
            serial = self._made
        while max(self._stored, self._refused) < serial and time.monotonic() < limit:
            if self._is_shadowed or self._has_ended:
                return
            yield _POLL_SECONDS

    def _flush_at_close(self) -> None:
        for pause in self.flush(LAST_SAVE_SECONDS):
            assert isinstance(pause, float)
            time.sleep(pause)

    def end(self) -> None:
        """Drop what a job that has ended has yet to save."""
        with self._changed:
            self._has_ended = True
            self._replace_waiting(None)
            self._changed.notify()
        self._sender.stop()
        if self._path is not None:
            self._remove_copy()

    def _hurry(self) -> None:
        self._hurried = self._made
        self._changed.notify()

    def _is_hurried(self) -> bool:
        return self._hurried > max(self._stored, self._refused)

    def _replace_waiting(self, draft: _Draft | None) -> None:
        older, self._waiting = self._waiting, draft
        if older is not None:
            older.state.close()

    def _send_all(self) -> None:
        while (draft := self._next_due()) is not None:
            began = time.monotonic()
            try:
                self._send(draft)
            except Exception as error:
                self._note_failure(draft, error)
            else:
                draft.state.close()
                self._stored, self._is_shadowed = draft.serial, False
            took = time.monotonic() - began
            self._due_at = began + max(_period(), (1 + _RESTS_FOR_EACH_SAVE) * took)

    def _next_due(self) -> _Draft | None:
        with self._changed:
            while self._waiting is not None:
                left = min(self._due_at - time.monotonic(), _LONGEST_PERIOD)
                if left <= 0 or self._is_hurried():
                    draft, self._waiting = self._waiting, None
                    return draft
                self._changed.wait(left)
            self._is_sending = False
            lifecycle.before_closing.pop(self._flush_at_close, None)
            return None

    def _send(self, draft: _Draft) -> None:
        while refusal := self._offer(draft):
            if not 0 < refusal.get("serial", 0) < _HIGHEST_SERIAL:
                raise from_code(refusal["code"], refusal.get("message", ""))
            self._lead = refusal["serial"] + 1 - draft.serial

    def _offer(self, draft: _Draft) -> Message | None:
        """Return the refusal, if the state is not stored."""
        shard, secret = self._claim
        save = {"claim": secret, "serial": draft.serial + self._lead, "ran_ms": draft.ran_ms}
        draft.state.seek(0)
        if len(head := draft.state.read(wire.INLINE_STATE_BYTES + 1)) <= wire.INLINE_STATE_BYTES:
            save["state"] = head  # type: ignore[assignment]
        else:
            value = self._sender.put_state(self._space, self._claim, draft.state, self._is_hurried)
            save["value"] = value  # type: ignore[assignment]
        request = {"op": wire.SETTLE, "space": self._space, "shard": shard, "saves": [save]}
        return next(iter(self._sender.call(request).get("unsaved", ())), None)

    def _note_failure(self, draft: _Draft, error: Exception) -> None:
        is_shadowed = isinstance(error, ShardlineError) and error.code == _SHADOWED
        with self._changed:
            self._has_ended |= isinstance(error, (ClaimLost, Closed, NoSpace))
            is_passing = (is_shadowed or isinstance(error, _PASSING)) and not self._has_ended
            if is_passing and self._waiting is None:
                self._waiting = draft
            else:
                draft.state.close()
            self._is_shadowed = is_shadowed
            is_news = self._refusal is None
            if not is_passing:
                self._refusal, self._refused = error, draft.serial
        if is_passing:
            time.sleep(_RETRY_SECONDS)
        elif is_news and not self._has_ended:
            warn(f"a job's state was not saved, and its last save stays: {error}")


def _period() -> float:
    age = time.monotonic() - _born_at
    return min(max(age / _PERIODS_IN_AGE, _SHORTEST_PERIOD), _LONGEST_PERIOD)


def _copy(source: Source) -> IO[bytes]:
    """Keep bytes in memory, and the copy of a path in a file that has no name."""
    is_path = not isinstance(source, (bytes, bytearray, memoryview))
    state = tempfile.SpooledTemporaryFile(wire.PIECE_BYTES) if is_path else io.BytesIO()  # noqa: SIM115
    try:
        files.pack(source, state)
    except BaseException:
        state.close()
        raise
    return state


def _remove_own(folder: str, pid: int) -> None:
    """A fork leaves the folder to its parent."""
    if lifecycle.pid == pid:
        shutil.rmtree(folder, ignore_errors=True)
