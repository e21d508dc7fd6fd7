"""Closes, in a child, each of the program's sockets and pipes that could bring it another's reply.

Only a lone child keeps them. Nothing outside a protocol can tell where its replies end, so a lone
child's successor keeps only those that are known to be as the last whole job left them.
"""

from __future__ import annotations

import _socket
import errno
import fcntl
import io
import mmap
import os
import socket
import stat
import struct
import subprocess
import termios
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from typing import Any

from . import procfs

KINDS = io.FileIO, subprocess.Popen, Connection
# From Linux's tcp_info: the bytes received, the bytes not yet sent, and the data segments sent.
_TCP_TRAFFIC = struct.Struct("=128xQ8xI8xI")
# A flag that it was written, that traffic, and the number of unread bytes.
_MARK = struct.Struct("=?QII4s")


class Channels:
    """Make it in the program, from all of its objects of `KINDS`."""

    def __init__(self, found: list[Any]) -> None:
        self._ends: dict[int, os.stat_result] = {}
        self._tcp: list[int] = []
        for fd in procfs.numbers_in("/proc/self/fd"):
            with suppress(OSError):  # it has just been closed, or is a listener
                self._note_socket(fd)
        # Such a pair is made for talking with children, who may go on sending.
        self._duplex: list[Any] = []
        for each in found:
            with suppress(OSError, ValueError, AttributeError):  # it is closed, or half made
                self._note_holder(each)
        # All children share the marks of the TCP connections, as of the last job's end.
        self._marks = mmap.mmap(-1, 1 + _MARK.size * len(self._tcp))
        self._kept: dict[int, int] = {}
        self.has_lost_any = False

    def forget_closed(self) -> None:
        """Call this in the fork, which has closed this library's own connections."""
        self._ends = {fd: file for fd, file in self._ends.items() if _is_still(fd, file)}
        self._tcp = [fd for fd in self._tcp if fd in self._ends]

    def enter_child(self, is_alone: bool, follows_crash: bool) -> None:
        places = {fd: index * _MARK.size for index, fd in enumerate(self._tcp)}
        if is_alone and follows_crash:
            self._kept = {
                fd: at
                for fd, at in places.items()
                if self._marks[at : at + _MARK.size] == self._mark(fd)
            }
        elif is_alone:
            self._kept = places
        if follows_crash or not is_alone:
            lost = self._ends.keys() - self._kept.keys()
            self.has_lost_any = is_alone and bool(lost or self._duplex)
            for fd in lost:
                with suppress(OSError):
                    self._close(fd)
            for each in self._duplex:
                each._readable = False
        self.note_rest()

    def note_rest(self) -> None:
        """Call this between jobs."""
        for fd, at in self._kept.items():
            if mark := self._mark(fd):
                self._marks[at : at + _MARK.size] = mark

    def _note_socket(self, fd: int) -> None:
        file = os.fstat(fd)
        if not stat.S_ISSOCK(file.st_mode) or is_standard_stream(file):
            return
        with _as_socket(fd) as shared:
            kind = shared.getsockopt(socket.SOL_SOCKET, socket.SO_TYPE)
            has_name = shared.getpeername() or shared.getsockname()
            if has_name and kind in (socket.SOCK_STREAM, socket.SOCK_SEQPACKET):
                self._ends[fd] = file
                if shared.proto == socket.IPPROTO_TCP:
                    self._tcp.append(fd)

    def _note_holder(self, holder: Any) -> None:
        if isinstance(holder, Connection):
            if (
                holder.readable
                and holder.writable
                and stat.S_ISSOCK(os.fstat(holder.fileno()).st_mode)
            ):
                self._duplex.append(holder)
        elif isinstance(holder, io.FileIO):
            if holder.readable():
                self._note_pipe(holder.fileno())
        elif holder.stdin and holder.stdout:  # its answers would wait for the program's next read
            self._note_pipe(holder.stdin.fileno())

    def _note_pipe(self, fd: int) -> None:
        file = os.fstat(fd)
        if stat.S_ISFIFO(file.st_mode) and not is_standard_stream(file):
            self._ends[fd] = file

    def _mark(self, fd: int) -> bytes | None:
        with suppress(OSError, struct.error):  # it is closed, or the kernel counts too little
            if _is_still(fd, self._ends[fd]):
                with _as_socket(fd) as shared:
                    info = shared.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_TRAFFIC.size)
                unread = fcntl.ioctl(fd, termios.FIONREAD, bytes(4))
                return _MARK.pack(True, *_TCP_TRAFFIC.unpack(info), unread)
        return None

    def _close(self, fd: int) -> None:
        """Keep the number taken, since the objects that hold it will go on using it."""
        if stat.S_ISSOCK(self._ends[fd].st_mode):
            dead, other = (each.detach() for each in socket.socketpair())
        else:  # the wrong end raises, where the end of a file would pass for an empty reply
            dead, other = os.pipe()
            if fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE != os.O_WRONLY:
                dead, other = other, dead
        os.dup2(dead, fd, os.get_inheritable(fd))
        os.close(dead)
        os.close(other)


def is_standard_stream(file: os.stat_result) -> bool:
    return any(_is_still(fd, file) for fd in range(3))


def _is_still(fd: int, file: os.stat_result) -> bool:
    try:
        return os.path.samestat(os.fstat(fd), file)
    except OSError:  # it is closed
        return False


def may_mean_closed(error: BaseException | None) -> bool:
    """Return whether using a closed channel may have caused error. Native drivers only say so."""
    while error is not None:
        is_bad_end = isinstance(error, OSError) and error.errno == errno.EBADF
        if is_bad_end or isinstance(error, (ConnectionError, EOFError)):
            return True
        if any("connection" in each.lower() for each in error.args if isinstance(each, str)):
            return True
        error = error.__context__
    return False


@contextmanager
def _as_socket(fd: int) -> Iterator[_socket.socket]:
    """Without SOCK_NONBLOCK in its type, a default time-out would change the mode for everybody.

    So would gevent's version of the public class.
    """
    view = _socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK, fileno=fd)
    try:
        yield view
    finally:
        view.detach()
