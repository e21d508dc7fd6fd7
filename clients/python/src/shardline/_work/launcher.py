"""Starts `shardline work --persistent`, follows its events, and stops it."""

from __future__ import annotations

import os
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError, wait
from contextlib import AbstractContextManager, ExitStack, nullcontext, suppress
from typing import TYPE_CHECKING, Protocol

import msgpack

from .. import errors
from .._files.program import environment, find_program
from .._jobs import blame, verdict
from .._jobs.campaign import Options
from .._log import warn
from .._requests.schedule import tuples_of
from .._threads import call_back, start_thread
from .._transport import lifecycle
from .._transport.lifecycle import Client
from .._transport.wire import Message
from . import child, task, termination
from .job import Finish

if TYPE_CHECKING:
    from .bar import Bar

_POLL_SECONDS = 0.1
# A scheduler signals every process, and the worker's turn may come before the program's.
_SIGNAL_SPREAD_SECONDS = 1.0
_CAUSES = {
    "emptied": "the space was emptied",
    "idle": "idle_timeout passed",
    "drained": "stop_after passed or notice came, or other workers had room for the last jobs",
    "limit": "the limit of jobs was reached",
}
_OUTCOMES = {
    "failed": "failed",
    "parked": "failed and is parked",
    "released": "was handed back",
    "lost": "was not finished",
    "unknown": "may not be finished",
    "held_up": "is not stored yet",
}


class Event(Protocol):
    def is_set(self) -> bool: ...


class Launcher:
    """One call of `space.work`. A thread reads the events, so that a signal handler can wait."""

    def __init__(
        self,
        client: Client,
        options: Options,
        progress: bool | None,
        on_finish: Callable[[Finish], object] | None,
        stop_event: Event | None,
    ) -> None:
        self.ended: Future[None] = Future()
        self.ended.set_running_or_notify_cancel()
        self._client, self._options = client, options
        self._on_finish, self._stop_event = on_finish, stop_event
        on_terminal = sys.stderr is not None and sys.stderr.isatty()
        self._shows_progress = on_terminal if progress is None else bool(progress)
        self._bar: Bar | None = None
        # What must be closed at the end, by whoever takes the lock: the thread, or an early `stop`.
        self._resources = ExitStack()
        self._right_to_close = threading.Lock()
        self._thread: int | None = None
        self._socket: socket.socket | None = None
        self._is_draining = False
        # Why the program has stopped the worker, if it has.
        self._stopped_by: Future[BaseException] = Future()

    def start(self, function: task.Function, setup: task.Setup, arguments: list[str]) -> None:
        """Wherever this is interrupted, `stop` leaves nothing running."""
        program = find_program()
        self._client.link()  # Only the main thread can take over SIGTERM.
        keep = self._resources.enter_context
        variables = keep(environment(self._client, self._options.space))
        if not os.environ.get("PYTHONHASHSEED"):  # With one seed, all children order sets alike.
            variables["PYTHONHASHSEED"] = str(int.from_bytes(os.urandom(4), "big"))
        with task.pack(function, setup, variables) as (packed, derived_tag):
            if "tag" not in self._options.terms:
                arguments = [*arguments, f"--tag={derived_tag}"]
            ours, theirs = map(keep, socket.socketpair())
            ours.settimeout(_POLL_SECONDS)
            wishes = {"finishes": self._on_finish is not None, "progress": self._shows_progress}
            self._socket = ours
            self._send(type="start", version=child.VERSION, files=[packed.fileno()], **wishes)
            self._pass_on_stop_event()
            worker = subprocess.Popen(
                [program, *arguments, f"--launcher={theirs.fileno()}", "--", *child.command()],
                stdin=subprocess.DEVNULL,
                env=os.environ | variables,
                pass_fds=(theirs.fileno(), packed.fileno()),
                start_new_session=True,  # The program decides what Ctrl-C means.
            )
            self._resources.callback(worker.wait)
            self._resources.callback(self._hang_up)
            theirs.close()
        lifecycle.before_closing[self.stop] = self._client
        start_thread(lambda: self._run(ours, worker))
        if self._client.closed:
            self.stop()

    def heeding_sigterm(self) -> AbstractContextManager[None]:
        """Stop at SIGTERM within the block, even if the program has a handler of its own."""
        return termination.before_own_handler(lambda: self._send(type="stop"))

    def wait(self) -> None:
        error = self.ended.exception()
        is_exiting = threading.current_thread().daemon and not threading.main_thread().is_alive()
        if is_exiting and isinstance(error, errors.Closed):
            raise SystemExit  # Python aborts if it ends while a daemon thread prints a traceback.
        self.ended.result()

    def note_cause(self, error: BaseException) -> None:
        """Note what is about to stop the loop. It may be a time limit that a job always meets."""
        if blame.is_cancellation(error):
            self._ask_to_stop(errors.Closed("the call was cancelled"), error=blame.describe(error))

    def stop(self) -> None:
        """Return once pending finishes are settled and the other jobs are back."""
        closed = errors.Closed("the client was closed")
        self._ask_to_stop(closed)
        if self._right_to_close.acquire(blocking=False):
            self._close()
            self.ended.set_exception(closed)
        if threading.get_ident() != self._thread:  # on_finish may close the space.
            self.ended.exception()

    def _ask_to_stop(self, cause: BaseException, **keys: str) -> None:
        with suppress(InvalidStateError):  # The first cause stands.
            self._stopped_by.set_result(cause)
            self._send(type="stop", **keys)

    def _pass_on_stop_event(self) -> None:
        if not self._is_draining and self._stop_event is not None and self._stop_event.is_set():
            self._is_draining = True
            self._send(type="drain")

    def _send(self, **message: object) -> None:
        if self._socket is not None:
            with suppress(OSError):  # The worker has ended.
                self._socket.sendall(msgpack.packb(message), getattr(socket, "MSG_NOSIGNAL", 0))

    def _hang_up(self) -> None:
        """Unlike a close, this reaches the worker although a fork has a copy of the socket."""
        assert self._socket is not None
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def _close(self) -> None:
        self._resources.close()
        lifecycle.before_closing.pop(self.stop, None)

    def _run(self, events: socket.socket, worker: subprocess.Popen[bytes]) -> None:
        self._thread = threading.get_ident()
        if not self._right_to_close.acquire(blocking=False):
            return
        try:
            try:
                end = self._follow(events, worker)
            finally:
                self._close()
            self._raise_unless_done(end)
        except BaseException as error:
            self.ended.set_exception(error)
        else:
            self.ended.set_result(None)

    def _follow(self, events: socket.socket, worker: subprocess.Popen[bytes]) -> Message:
        """Act on the worker's events, and return its last."""
        if self._shows_progress:
            from .bar import Bar

            self._bar = Bar()
            self._resources.callback(self._bar.close)
        unpacker = msgpack.Unpacker(use_list=False, unicode_errors="replace")
        while True:
            self._pass_on_stop_event()
            was_running = worker.poll() is None
            try:
                data = events.recv(1 << 18)
            except TimeoutError:
                if was_running:
                    continue
                data = b""
            except ConnectionError:
                data = b""
            if not data:
                raise errors.WorkerFailing(
                    f"the shardline program ended with status {worker.wait()}; see the error output"
                )
            unpacker.feed(data)
            for event in unpacker:
                if event["type"] == "end":
                    return dict(event)
                if event["type"] == "job":
                    self._report(event)
                elif event["type"] == "progress" and self._bar is not None:
                    self._bar.show(event)

    def _report(self, event: Message) -> None:
        outcome, text = event["outcome"], event.get("error", "")
        if text:
            with self._bar.hidden() if self._bar else nullcontext():
                warn(f"job {event['tuple']!r:.200} {_OUTCOMES.get(outcome, outcome)}: {text}")
        if self._on_finish is None or "outs" not in event or outcome == "held_up":
            return
        error = None
        if outcome != "finished":
            code = "outcome_unknown" if outcome == "unknown" else event.get("code", "closed")
            error = errors.from_code(code, text or "the worker was stopped first")
        try:
            call_back(self._on_finish, Finish(event["tuple"], tuples_of(event["outs"]), error))
        except BaseException as raised:
            self._ask_to_stop(raised)

    def _raise_unless_done(self, end: Message) -> None:
        reason, text = end["reason"], end.get("error", "")
        if end.get("code") == errors.OutcomeUnknown.code or reason == errors.Unreachable.code:
            self._client.link().note_vain_wait()
        if reason == "stopped" and not self._is_draining:
            wait([self._stopped_by], _SIGNAL_SPREAD_SECONDS)
            self._pass_on_stop_event()
        if self._stopped_by.done():
            raise self._stopped_by.result()
        if end.get("code") in verdict.FAILURES:
            raise verdict.failure(end["code"], text)
        if reason == errors.Unreachable.code:
            raise errors.Unreachable(text)
        if reason == errors.WorkerFailing.code:
            raise errors.WorkerFailing(text)
        if reason == "stopped" and not self._is_draining:
            raise errors.Closed("the shardline program was stopped by a signal")
        if reason in ("stopped", *_CAUSES) and self._options.until_done:
            cause = "stop_event was set" if self._is_draining else _CAUSES[reason]
            raise errors.Unfinished(f"{cause} before the campaign was done")
        if reason not in ("done", "limit", "stopped", "drained", "idle"):
            code = end.get("code", errors.WorkerFailing.code)
            is_failing = code == errors.WorkerFailing.code
            raise errors.WorkerFailing(text) if is_failing else errors.from_code(code, text)
