"""The input, output and messages of a running `shardline` program."""

from __future__ import annotations

import io
import math
import select
import socket
import subprocess
import time
from contextlib import suppress
from typing import Any

# A child that another thread has forked may keep the messages open after the program has ended.
_LOOK_MILLIS = 100
_READ_BYTES = 1 << 16
SUCCESS_LINE = "shardline has succeeded"


class Streams(io.RawIOBase):
    """Writes a program's input, reads its output or waits for it, and reads its messages meanwhile.

    The messages may have to say that $TMPDIR is full, so they go to no file. The caller's own
    thread reads them, since an exiting interpreter would refuse another.
    """

    def __init__(
        self, process: subprocess.Popen[bytes], sink: socket.socket, source: socket.socket
    ) -> None:
        self.messages = bytearray()
        self._process, self._sink, self._source = process, sink, source
        self._has_all_messages = self.has_all_output = False
        sink.setblocking(False)
        source.setblocking(False)

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        return self.send(data)

    def send(self, data: bytes, seconds: float = math.inf) -> int:
        """Return how many bytes were written, which is 0 only if the time has run out."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            with suppress(BlockingIOError):
                return self._sink.send(data)
            self._listen(select.POLLOUT)
        return 0

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while not self.has_all_output:
            has_ended = self._process.poll() is not None
            try:
                size = self._sink.recv_into(buffer)
            except BlockingIOError:
                self.has_all_output = has_ended
                self._listen(select.POLLIN)
            else:
                self.has_all_output = not size
                return size
        return 0

    def notes(self) -> str:
        return self.messages.decode(errors="replace").replace(f"{SUCCESS_LINE}\n", "")

    def reports_success(self) -> bool:
        return SUCCESS_LINE.encode() in self.messages.splitlines()

    def end_input(self) -> None:
        self._sink.shutdown(socket.SHUT_WR)

    def wait(self, seconds: float = math.inf) -> int | None:
        """Return the program's status, or None if the time has run out."""
        deadline = time.monotonic() + seconds
        while self._process.poll() is None and time.monotonic() < deadline:
            if self._has_all_messages:
                with suppress(subprocess.TimeoutExpired):
                    self._process.wait(None if seconds == math.inf else deadline - time.monotonic())
            else:
                self._listen(0)
        self._read_messages()
        return self._process.returncode

    def _listen(self, events: int) -> None:
        poll = select.poll()
        if not self._has_all_messages:
            poll.register(self._source, select.POLLIN)
        if events:
            poll.register(self._sink, events)
        poll.poll(_LOOK_MILLIS)
        self._read_messages()

    def _read_messages(self) -> None:
        with suppress(BlockingIOError):
            while data := self._source.recv(_READ_BYTES):
                self.messages += data
            self._has_all_messages = True
