"""A copy of the program as it called `space.work`, which forks the children and clears up for them.

It is forked from the caller's thread, so it has that thread's stack and settings. It has no other
thread and runs none of the program's code, so every child starts from the same sound state.
"""

from __future__ import annotations

import asyncio
import multiprocessing
import os
import select
import signal
import socket
import struct
import threading
import traceback
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.process import BaseProcess
from typing import NoReturn

from . import child, procfs, quiet
from .child import Ends, Task
from .generators import Watch
from .inheritance import Inheritance, Role, drop_green_threads

# An order is a seat and a Role, with a child's descriptors; or minus the ID of a spawned child.
# News is the ID of the child that was last ordered, or 0 and an errno; or minus an ID and its code.
_MESSAGE = struct.Struct("=ii")
_DESCRIPTORS = 4
# A process that the program has forked may keep the supervisor's end of the socket open.
_ORPHAN_CHECK_SECONDS = 0.2
_EXIT_SECONDS = 2.0


class Forked:
    """A child that has been ordered, as the supervisor sees it."""

    pid: int | None = None
    exitcode: int | None = None


class Template:
    """The supervisor's end."""

    def __init__(self) -> None:
        self._orders: deque[tuple[Forked, bytes, Ends]] = deque()
        self._running: dict[int, Forked] = {}
        self._on_news: Callable[[], object] = lambda: None
        self._events: asyncio.AbstractEventLoop | None = None
        self.is_closed = False
        # Whether the copy may wait for a thread that it lacks.
        self.lacks_threads = False
        self.watch: Watch | None = None
        self._process: BaseProcess | None = None
        self._socket, self._theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._socket.setblocking(False)

    def start(self, task: Task) -> None:
        """Fork, on the caller's thread. Wherever that is interrupted, `close` ends the copy."""
        inheritance, theirs = Inheritance(), self._theirs
        self.watch = inheritance.watch_generators()
        self._process = multiprocessing.get_context("fork").Process(
            target=_serve, args=(task, inheritance, theirs, self._socket), name="shardline template"
        )
        with theirs, quiet.forking(inheritance.after_fork):
            mask = signal.pthread_sigmask(signal.SIG_BLOCK, ())
            try:
                signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
                self._process.start()
            finally:
                signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        own = {
            each.native_id for each in threading.enumerate() if each.name.startswith("shardline")
        }
        self.lacks_threads = len({*procfs.numbers_in("/proc/self/task")} - own) > 1

    @property
    def is_idle(self) -> bool:
        return not self._orders and not self._running

    def listen(self, on_news: Callable[[], object]) -> None:
        self._events, self._on_news = asyncio.get_running_loop(), on_news
        if not self.is_closed:
            self._events.add_reader(self._socket, self.hear)

    def fork(self, ends: Ends, role: Role) -> Forked:
        """Order a child. Orders go one at a time, so a stuck template cannot block the sender."""
        self._orders.append((ordered := Forked(), _MESSAGE.pack(ends.access.seat, role), ends))
        if len(self._orders) == 1:
            self._send_order()
        return ordered

    def guard(self, pid: int) -> None:
        """Have a spawned child's programs killed if the supervisor is."""
        with suppress(OSError):
            self._socket.send(_MESSAGE.pack(-pid, 0))

    def hear(self) -> None:
        """Take in the news. If the template has died, so have its children."""
        while not self.is_closed:
            try:
                news = self._socket.recv(_MESSAGE.size)
            except BlockingIOError:
                if self._process is not None and self._process.exitcode is None:
                    return
                news = b""
            except ConnectionError:
                news = b""
            if news:
                self._note(*_MESSAGE.unpack(news))
            else:
                self.close()
            self._on_news()

    def close(self) -> None:
        """End the template, with the children that it has or owes."""
        was_closed, self.is_closed = self.is_closed, True
        if self._events is not None and not was_closed:
            self._events.remove_reader(self._socket)
        self._socket.close()
        procfs.kill_with_programs(self._running)
        if self._process is not None and self._process.pid is not None:
            self._process.kill()
            self._process.join(_EXIT_SECONDS)
        for ordered, _, ends in self._orders:
            ends.close()
            ordered.exitcode = -signal.SIGKILL
        for running in self._running.values():
            running.exitcode = -signal.SIGKILL
        self._orders.clear()
        self._running.clear()

    def _send_order(self) -> None:
        _, order, ends = self._orders[0]
        with suppress(ConnectionError):  # `hear` will find that it has died
            socket.send_fds(self._socket, [order], ends.descriptors, socket.MSG_NOSIGNAL)

    def _note(self, pid: int, code: int) -> None:
        if pid < 0:
            self._running.pop(-pid).exitcode = code
            return
        if pid == 0:
            raise OSError(code, f"cannot start a job's process: {os.strerror(code)}")
        ordered, _, ends = self._orders.popleft()
        ends.close()
        ordered.pid, self._running[pid] = pid, ordered
        if self._orders:
            self._send_order()


def _serve(
    task: Task, inheritance: Inheritance, orders: socket.socket, other_end: socket.socket
) -> NoReturn:
    try:
        os.close(other_end.detach())
        descriptor = orders.detach()  # gevent ties a socket to the hub that is dropped here
        drop_green_threads()
        inheritance.enter_template()
        _Server(task, inheritance, socket.socket(fileno=descriptor)).run()
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)  # the program's exit handlers are not for this process


class _Server:
    """The template's own end. Every signal but SIGCHLD stays blocked."""

    def __init__(self, task: Task, inheritance: Inheritance, orders: socket.socket) -> None:
        self._task, self._inheritance, self._orders = task, inheritance, orders
        self._forked: dict[int, BaseProcess] = {}
        self._spawned: set[int] = set()
        os.setsid()  # out of reach of a signal that kills the worker's whole group
        orders.setblocking(True)
        self._woken, self._waker = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(self._waker, warn_on_full_buffer=False)
        self._on_sigchld = signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGCHLD])

    def run(self) -> None:
        supervisor = multiprocessing.parent_process()
        assert supervisor is not None
        poll = select.poll()
        for source in self._orders, self._woken:
            poll.register(source, select.POLLIN)
        try:
            while os.getppid() == supervisor.pid:
                self._spawned = {pid for pid in self._spawned if os.path.exists(f"/proc/{pid}")}
                ready = dict(poll.poll(_ORPHAN_CHECK_SECONDS * 1000))
                if self._woken in ready:
                    os.read(self._woken, select.PIPE_BUF)
                    self._bury()
                if self._orders.fileno() in ready:
                    self._obey()
        except (EOFError, ConnectionError):
            pass
        finally:
            procfs.kill_with_programs({*self._forked, *self._spawned})

    def _obey(self) -> None:
        order, descriptors, _, _ = socket.recv_fds(self._orders, _MESSAGE.size, _DESCRIPTORS)
        if not order:
            raise EOFError
        seat, role = _MESSAGE.unpack(order)
        if seat < 0:
            self._spawned.add(-seat)
            return
        ends = Ends.adopt(seat, descriptors)
        process = multiprocessing.get_context("fork").Process(
            target=self._become_child, args=(ends, Role(role)), name="shardline"
        )
        try:
            with ends.access.file, ends.access.tickets, ends.reports, ends.tracebacks:
                process.start()
        except OSError as error:
            self._orders.send(_MESSAGE.pack(0, error.errno))
        else:
            assert process.pid is not None
            self._forked[process.pid] = process
            self._orders.send(_MESSAGE.pack(process.pid, 0))

    def _bury(self) -> None:
        ended = [pid for pid, process in self._forked.items() if process.exitcode is not None]
        procfs.kill_with_programs(ended)
        for pid in ended:
            process = self._forked.pop(pid)
            self._orders.send(_MESSAGE.pack(-pid, process.exitcode))
            process.close()

    def _become_child(self, ends: Ends, role: Role) -> None:
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, self._on_sigchld or signal.SIG_DFL)
        self._orders.close()
        for end in self._woken, self._waker:
            os.close(end)
        for sibling in self._forked.values():  # their pipes would push a job's files past `select`
            for end in sibling._popen.finalizer._args:  # type: ignore[attr-defined]
                os.close(end)
        self._inheritance.enter_child(role)
        context = self._inheritance.per_thread.enter_child()
        flush, is_cut_off = self._inheritance.flush, self._inheritance.channels.has_lost_any
        must_repeat = self._inheritance.per_thread.must_repeat
        context.run(child.main, self._task, ends, None, flush, is_cut_off, must_repeat)
