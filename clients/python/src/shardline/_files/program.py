"""Runs the `shardline` program, which reads and writes files of tuples and runs workers."""

from __future__ import annotations

import base64
import importlib.metadata
import io
import json
import math
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from typing import IO, TypeVar

from .. import errors
from .._requests.fields import decode_pattern, encode_pattern
from .._requests.ranges import Range
from .._transport import lifecycle
from .._transport.call import millis, seconds
from .._transport.dial import token_on_file
from .._transport.lifecycle import Client
from .streams import SUCCESS_LINE, Streams

T = TypeVar("T")
Feed = Callable[[IO[bytes]], object]
"""Writes the program's standard input."""

# The program bounds each request, where a call without a timeout should outlast any outage.
_NO_TIMEOUT_SECONDS = 366 * 86400.0
_LONGEST_SECONDS = 100 * _NO_TIMEOUT_SECONDS
_REFUSAL_SECONDS = 30
_EXIT_REFUSED, _EXIT_FAILED = 2, 4
_ERROR = re.compile(r"^shardline error (\w+): (.*)", re.MULTILINE | re.DOTALL)
_KINDS = {int: "int", float: "float", str: "string", bytes: "bytes", bool: "bool", object: "any"}


def find_program() -> str:
    """Return $SHARDLINE_BIN, the program that came in this package's wheel, or the one on PATH."""
    program = shutil.which(os.environ.get("SHARDLINE_BIN") or _installed_program() or "shardline")
    if program is None:
        raise FileNotFoundError(
            "no shardline program was found, and work, load, table and local need it: install a "
            "wheel that contains it, install this package from its repository, or put the program "
            "on PATH or its path in SHARDLINE_BIN"
        )
    return program


def _installed_program() -> str | None:
    for package in importlib.metadata.distributions(name="shardline"):
        for file in package.files or ():
            if file.parts[-2:] == ("bin", "shardline"):
                return str(file.locate())
    return None


@contextmanager
def environment(client: Client, space: str) -> Iterator[dict[str, str]]:
    """Give the variables that pass this client's settings on, with the token kept off the disk."""
    target = client.target
    settings = {
        "SHARDLINE_ADDR": ",".join(target.addresses),
        "SHARDLINE_SPARE_ADDR": ",".join(client.book.read()),
        "SHARDLINE_ADDR_FILE": target.address_file,
        "SHARDLINE_SPACE": space,
        "SHARDLINE_TOKEN": target.token,
        "SHARDLINE_CLUSTER": f"{client.cluster or 0:x}",
        "SHARDLINE_CREDENTIALS": "",
    }
    if not target.ca:
        yield settings
        return
    if token_on_file(target):  # The program then finds the token's successors too.
        yield settings | {"SHARDLINE_TOKEN": "", "SHARDLINE_CREDENTIALS": target.token_file}
        return
    with tempfile.NamedTemporaryFile("w", prefix="shardline-ca-") as authority:
        json.dump({"ca": target.ca}, authority)
        authority.flush()
        yield settings | {"SHARDLINE_CREDENTIALS": authority.name}


def duration(seconds: float) -> str:
    """Return a flag's value. The program takes 0 to mean for ever."""
    return f"{millis(min(seconds, _LONGEST_SECONDS)) or 1}ms"


class Command:
    """Runs the program against a space. Any thread may `stop` it, which is final."""

    def __init__(self, client: Client, space: str, timeout: float | None) -> None:
        self._client, self._space = client, space
        self._timeout = _NO_TIMEOUT_SECONDS if timeout is None else seconds("timeout", timeout)
        self._lock = threading.RLock()
        self._process: subprocess.Popen[bytes] | None = None
        self._is_stopped = False
        self.variables = {"SHARDLINE_SUCCESS_LINE": SUCCESS_LINE}

    def interrupt(self) -> None:
        """Tell the program to end. A signal handler may do this, but could not wait for it."""
        with self._lock:
            was_stopped, self._is_stopped = self._is_stopped, True
        if (
            self._process is not None and not was_stopped
        ):  # a second signal would not let it tidy up
            self._process.terminate()

    def stop(self) -> None:
        """Interrupt the program, and return once it has ended."""
        self.interrupt()
        if self._process is not None:
            self._process.wait()

    def _stop_if_running(self) -> None:
        """A run that has ended by itself leaves the command free to run again."""
        if self._process is not None and self._process.returncode is None:
            self.stop()

    @contextmanager
    def run(
        self, arguments: Sequence[str], feed: Feed | None = None
    ) -> Iterator[tuple[IO[bytes], list[str]]]:
        """Give the program's output and its notes, or raise its error.

        The output's file has no name, so a killed process does not leave it behind.
        """
        with tempfile.TemporaryFile() as output:
            with self._running(arguments, output) as streams:
                if feed is not None:
                    self._feed(feed, streams)
            output.seek(0)
            yield output, streams.notes().splitlines()

    def read(self, arguments: Sequence[str], use: Callable[[IO[bytes]], T]) -> tuple[T, list[str]]:
        """Like run, but pass the output to use as it comes, and return what that makes of it."""
        with self._running(arguments, None) as streams:
            try:
                result = use(io.BufferedReader(streams))
            except Exception:
                # If the output is cut short, the program's own error says why.
                status = streams.wait(_REFUSAL_SECONDS if streams.has_all_output else 0)
                if status is None or not (status or _has_failed_unseen(streams)):
                    raise
        return result, streams.notes().splitlines()

    @contextmanager
    def _running(self, arguments: Sequence[str], output: IO[bytes] | None) -> Iterator[Streams]:
        """Start the program. After the block, wait for it and raise its error.

        No pipe is used. A child that the program forks meanwhile would keep one open for ever.
        """
        with ExitStack() as stack:
            sink, stdin = map(stack.enter_context, socket.socketpair())
            source, stderr = map(stack.enter_context, socket.socketpair())
            variables = stack.enter_context(environment(self._client, self._space))
            lifecycle.before_closing[self.interrupt] = self._client
            stack.callback(lifecycle.before_closing.pop, self.interrupt, None)
            stack.callback(self._stop_if_running)
            timeout = f"--timeout={duration(self._timeout)}"
            with self._lock:
                if self._is_stopped or self._client.closed:
                    raise errors.Closed("the client was closed")
                self._process = process = subprocess.Popen(
                    [find_program(), "--error-code", timeout, *arguments],
                    stdin=stdin.fileno(),
                    stdout=stdin.fileno() if output is None else output,
                    stderr=stderr.fileno(),
                    env=os.environ | variables | self.variables,
                    close_fds=False,  # so that Popen needs no pipe either
                )
            streams = Streams(process, sink, source)
            stdin.close()
            stderr.close()
            try:
                yield streams
                streams.wait()
            except BaseException:
                self.interrupt()
                streams.wait()  # unread messages could keep it from ending
                raise
            if process.returncode != 0 or _has_failed_unseen(streams):
                raise self._error(process.returncode, streams.notes())

    def _feed(self, feed: Feed, streams: Streams) -> None:
        try:
            with io.BufferedWriter(streams) as sink:
                feed(sink)
            streams.end_input()
        except ConnectionError:
            # The program closes its input only as it ends, and then its own error says why.
            if streams.wait(1) is None:
                raise
        except Exception:
            # A signal would leave the load unfinished, and so hold up `wait`. No format ends
            # with a NUL, so the program refuses its input instead, as it does a broken file.
            with suppress(OSError):
                if streams.send(b"\0", _REFUSAL_SECONDS):
                    streams.end_input()
                    streams.wait(_REFUSAL_SECONDS)
            raise

    def _error(self, status: int, notes: str) -> errors.ShardlineError:
        found = _ERROR.search(notes)
        if found is None:
            how = f"with status {status}" if status else "early"
            return errors.OutcomeUnknown(f"the program ended {how}: {notes.strip()}")
        error = errors.from_code(found[1], found[2].strip())
        has_changed_something = status == _EXIT_FAILED or "stopped partway" in found[2]
        if status == _EXIT_REFUSED or not has_changed_something:
            return errors.Closed("the client was closed") if self._is_stopped else error
        unknown = errors.OutcomeUnknown(str(error))
        unknown.__cause__ = error
        return unknown


def _has_failed_unseen(streams: Streams) -> bool:
    """Python gives the status 0 for a child that was reaped elsewhere, as if SIGCHLD is ignored."""
    if streams.reports_success():  # which the program of release 0.4 never does
        return False
    return signal.getsignal(signal.SIGCHLD) != signal.SIG_DFL or bool(
        _ERROR.search(streams.notes())
    )


def kind_name(kind: object) -> str:
    """Return the program's name for one of the wildcards."""
    if not isinstance(kind, type) or kind not in _KINDS:
        raise errors.Invalid(f"{kind!r} is not int, float, str, bytes, bool or shardline.ANY")
    return _KINDS[kind]


def pattern_to_json(pattern: Sequence[object]) -> str:
    return json.dumps([field_to_json(field) for field in decode_pattern(encode_pattern(pattern))])


def field_to_json(field: object) -> object:
    if isinstance(field, Range):
        bounds = {name: field_to_json(bound) for name, bound in field._given()}
        return {"any": _KINDS[field.kind], **bounds}
    if isinstance(field, type):
        return {"any": _KINDS[field]}
    if isinstance(field, (bytes, bytearray)):
        return {"bytes": base64.b64encode(field).decode()}
    if isinstance(field, float) and not math.isfinite(field):
        return {"float": str(field)}
    return field


def pattern_from_json(fields: Sequence[object]) -> tuple[object, ...]:
    """Read a pattern of names and wildcards, as a load prints it."""
    kinds = {name: kind for kind, name in _KINDS.items()}
    return tuple(kinds[field["any"]] if isinstance(field, dict) else field for field in fields)
