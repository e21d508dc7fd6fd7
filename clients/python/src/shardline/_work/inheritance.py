"""Mends what a fork copies or shares wrongly: files, connections, random states and OpenMP."""

from __future__ import annotations

import ctypes
import enum
import fcntl
import gc
import io
import itertools
import os
import stat
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, NamedTuple

from . import channels, generators, per_thread, pools_and_loops, procfs

_WRITERS = io.BufferedWriter, io.BufferedRandom
# What a closed, detached or broken stream raises. The program hears of that by itself.
_STREAM_ERRORS = OSError, ValueError, RuntimeError, AttributeError
_OMP_PAUSE_SOFT = 1
# Python 3.12 freezes a few hundred objects by itself.
_FROZEN_AT_START = 2000


class Role(enum.IntFlag):
    """What a child goes on with, as the function would in the program itself."""

    NOTHING = 0
    CONNECTIONS = enum.auto()
    RANDOM_STATES = enum.auto()
    # An earlier child had the connections, and may have left a request unanswered.
    AFTER_CRASH = enum.auto()


class _Place(NamedTuple):
    """Where the program stood in a file that it can read."""

    flags: int
    offset: int
    file: os.stat_result


class Inheritance:
    """Make it on the thread that will fork, just before that."""

    def __init__(self) -> None:
        kinds, renewed = generators.kinds(), pools_and_loops.kinds()
        found = instances(
            io.TextIOWrapper, *_WRITERS, per_thread.Local, *channels.KINDS, *kinds, *renewed
        )
        self._renewed = [each for each in found if isinstance(each, renewed)]
        self.channels = channels.Channels(
            [each for each in found if isinstance(each, channels.KINDS)]
        )
        self._random_parts = [each for each in found if isinstance(each, kinds)]
        self.per_thread = per_thread.PerThread(
            [each for each in found if isinstance(each, per_thread.Local)]
        )
        self._raw_files = [each for each in found if isinstance(each, io.FileIO)]
        # A text stream comes before the buffer that it is flushed into.
        streams: list[Any] = [each for each in found if isinstance(each, io.TextIOWrapper)]
        streams += [each for each in found if isinstance(each, _WRITERS)]
        self._writers = [each for each in streams if _writing_end(each)]
        for writer in self._writers:
            with suppress(*_STREAM_ERRORS):
                if writer.seekable():  # a pipe may be full
                    writer.flush()
        self._places: dict[int, _Place] = {}
        for fd in procfs.numbers_in("/proc/self/fd"):
            with suppress(OSError):  # it has just been closed, or has no position
                self._note(fd)
        self._old_openmps = _stop_openmp_threads()

    def watch_generators(self) -> generators.Watch:
        self._watch = generators.Watch(self._random_parts)
        return self._watch

    def _note(self, fd: int) -> None:
        file, flags = os.fstat(fd), fcntl.fcntl(fd, fcntl.F_GETFL)
        if stat.S_ISREG(file.st_mode) and flags & os.O_ACCMODE != os.O_WRONLY:
            self._places[fd] = _Place(flags, os.lseek(fd, 0, os.SEEK_CUR), file)

    def after_fork(self) -> None:
        """Free the streams that other threads were using, and drop what the program will write."""
        gc.freeze()  # collecting the parent's objects would copy their pages, and run finalizers
        with suppress(*_STREAM_ERRORS):  # a thread may have been waiting for input
            if type(reader := sys.stdin.buffer) is io.BufferedReader:
                io.BufferedReader.__init__(reader, reader.raw)
        for writer in self._writers:
            with suppress(*_STREAM_ERRORS):
                if type(writer) is io.BufferedWriter:
                    io.BufferedWriter.__init__(writer, writer.raw)  # which makes a new lock
        for writer in self._writers:
            if (raw := _writing_end(writer)) and not raw.readable():
                raw.write = len
                with suppress(*_STREAM_ERRORS):
                    writer.flush()
                del raw.write

    def enter_template(self) -> None:
        self.channels.forget_closed()
        generators.guard(self._watch.offers, self._random_parts, generators.claims_file())

    def enter_child(self, role: Role) -> None:
        for fd, place in self._places.items():
            if place.flags & os.O_ACCMODE == os.O_RDONLY or place.flags & os.O_APPEND:
                _reopen(fd, place)
        for raw in self._raw_files:
            if not raw.closed and raw.fileno() in self._places and raw.writable():
                _reopen_at_first_read(raw, self._places[raw.fileno()])
        self.channels.enter_child(Role.CONNECTIONS in role, Role.AFTER_CRASH in role)
        generators.enter_child(Role.CONNECTIONS in role, keeps_globals=Role.RANDOM_STATES in role)
        pools_and_loops.renew(self._renewed)
        for library in self._old_openmps:
            # Inside this region of one thread, others are nested, and start threads of their own.
            library.GOMP_parallel_start(None, None, 1)

    def flush(self) -> None:
        """A child ends without closing the program's files, and may crash in its next job."""
        for writer in self._writers:
            try:
                writer.flush()
            except _STREAM_ERRORS:
                continue
        self.channels.note_rest()


def drop_green_threads() -> None:
    """A fork copies gevent's greenlets, which would go on with the program's work."""
    if gevent := sys.modules.get("gevent"):
        hub, current = gevent.get_hub(), gevent.getcurrent()
        if current.parent is not None:  # the hub must return here as it ends
            current.parent = hub.parent
        hub.parent = current
        hub.destroy(destroy_loop=True)


def instances(*bases: type) -> list[Any]:
    kinds = list(bases)
    for kind in kinds:
        kinds += type.__subclasses__(kind)
    # All of this runs inside the call of `list`, so no other thread finds its objects held.
    objects: list[Any] = []
    is_wanted = frozenset(map(id, kinds)).__contains__
    steps: Iterator[Any] = itertools.chain(
        filter(None, map(objects.extend, itertools.starmap(gc.get_objects, [()]))),
        itertools.compress(objects, map(is_wanted, map(id, map(type, objects)))),
        iter(objects.clear, None),
    )
    was_frozen = gc.get_freeze_count() > _FROZEN_AT_START
    try:
        if was_frozen:  # the collector does not list frozen objects
            gc.unfreeze()
        return list(steps)
    finally:
        if was_frozen:
            gc.freeze()


def _writing_end(stream: Any) -> Any:
    """Return the descriptor's own object, if the stream writes straight to one."""
    with suppress(*_STREAM_ERRORS):
        buffer = stream.buffer if isinstance(stream, io.TextIOWrapper) else stream
        if type(buffer) in _WRITERS and type(buffer.raw) is io.FileIO and not buffer.closed:
            return buffer.raw
    return None


def _reopen(fd: int, place: _Place) -> None:
    """Give this process its own position in the file."""
    with suppress(OSError):  # it has been closed, or only another user could open it
        if os.path.samestat(os.fstat(fd), place.file):
            own = os.open(f"/proc/self/fd/{fd}", place.flags & (os.O_ACCMODE | os.O_APPEND))
            os.lseek(own, place.offset, os.SEEK_SET)
            os.dup2(own, fd, os.get_inheritable(fd))
            os.close(own)


def _reopen_at_first_read(raw: io.FileIO, place: _Place) -> None:
    """Children that only write must go on sharing a position, or they would overwrite lines."""

    def guard(name: str) -> Callable[..., object]:
        def call(*arguments: Any) -> object:
            nonlocal place
            method = getattr(type(raw), name)
            if name == "seek" and arguments == (0, os.SEEK_CUR):
                return method(raw, *arguments)
            if name == "write" or (name == "seek" and arguments == (0, os.SEEK_END)):
                result = method(raw, *arguments)
                place = place._replace(offset=raw.tell())
                return result
            for each in names:
                vars(raw).pop(each, None)
            _reopen(raw.fileno(), place)
            return method(raw, *arguments)

        return call

    names = "seek", "read", "readall", "readinto", "write"
    vars(raw).update({name: guard(name) for name in names})


def _stop_openmp_threads() -> list[ctypes.CDLL]:
    """GNU OpenMP would wait in a child for this thread's helpers. Return those too old to stop."""
    old = []
    for library in _loaded("libgomp"):
        if hasattr(library, "omp_pause_resource_all"):
            library.omp_pause_resource_all(_OMP_PAUSE_SOFT)
        else:
            old.append(library)
    return old


def _loaded(name: str) -> Iterator[ctypes.CDLL]:
    mappings = procfs.read("/proc/self/maps").splitlines()
    for path in {line.split(maxsplit=5)[-1] for line in mappings if f"/{name}" in line}:
        with suppress(OSError):  # it has been deleted
            yield ctypes.CDLL(path, os.RTLD_NOLOAD)
