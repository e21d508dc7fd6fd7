"""The folder in which processes share the values that they have fetched.

Whoever holds the lock on a value's partial file fetches it, and the others wait. A file is hashed
at each use, so none needs to be synced. docs/internals/protocol.md has the rules,
which the Go library follows too.
"""

from __future__ import annotations

import fcntl
import hashlib
import io
import os
import re
import stat
import time
from collections.abc import Callable
from contextlib import suppress
from random import SystemRandom
from typing import NamedTuple

from ..errors import Forbidden, Invalid
from .refs import Ref

Write = Callable[[memoryview], object]
Fetch = Callable[[Ref, Write], None]
Pause = Callable[[float], object]

_DEFAULT_GIB = 10
_LOCK_POLL_SECONDS = 0.02
# A waiter takes over once a partial file has stayed the same for this long.
_STALLED_SECONDS = 60
# The folder is listed about this often while as much is fetched as it may hold.
_TRIMS_PER_FILL = 32
_CACHED_NAME = re.compile(r"[0-9a-f]{64}(\.part)?")


def room() -> float:
    """Return the cache's size in bytes."""
    text = os.environ.get("SHARDLINE_CACHE_GIB") or str(_DEFAULT_GIB)
    with suppress(ValueError):
        if float(text) >= 0:
            return float(text) * (1 << 30)
    raise Invalid(f"SHARDLINE_CACHE_GIB is a number of GiB, not {text!r:.40}")


class Folder(NamedTuple):
    path: str
    is_shared: bool
    """Whether other users can change it."""


def chosen_folder() -> Folder:
    if not (chosen := os.environ.get("SHARDLINE_CACHE")):
        return default_folder()
    os.makedirs(chosen, exist_ok=True)
    return Folder(os.path.abspath(chosen), _others_can_change(os.stat(chosen)))


def default_folder() -> Folder:
    folder = os.path.join(os.environ.get("TMPDIR") or "/tmp", f"shardline-values-{os.geteuid()}")
    os.makedirs(folder, 0o700, exist_ok=True)
    if os.lstat(folder).st_uid not in (0, os.geteuid()) or _others_can_change(os.stat(folder)):
        raise Forbidden(
            f"{folder} belongs to another user, or others can change it; "
            "name another one in SHARDLINE_CACHE"
        )
    return Folder(folder, is_shared=False)


def _others_can_change(info: os.stat_result) -> bool:
    """A group that has its owner's number counts as that user's own, as most systems make it."""
    others = stat.S_IWOTH | (0 if info.st_gid == info.st_uid else stat.S_IWGRP)
    return info.st_uid not in (0, os.geteuid()) or bool(info.st_mode & others)


def open_value(folder: Folder, ref: Ref, fetch: Fetch, pause: Pause) -> io.BufferedReader:
    """Return the value's file, whose hash is right."""
    path = os.path.join(folder.path, ref.hash.hex())
    while True:
        if file := _open_if_sound(folder, path, ref) or _fill(folder, path, ref, fetch, pause):
            return file


def _open_if_sound(folder: Folder, path: str, ref: Ref) -> io.BufferedReader | None:
    try:
        file = open(path, "rb")  # noqa: SIM115
    except OSError:
        return None
    if folder.is_shared or not _others_can_change(os.fstat(file.fileno())):
        _touch(path)  # A trim must spare it during the hashing too.
        if copy_and_check(file, ref, len):
            _touch(path)
            if _is_at(file.fileno(), path):
                file.seek(0)
                return file
    file.close()
    return None


def copy_and_check(file: io.BufferedReader, ref: Ref, write: Write) -> bool:
    """Return whether the bytes that were written are the value's."""
    digest = hashlib.sha256()
    while file.tell() <= ref.size and (part := file.read(1 << 18)):
        digest.update(part)
        write(memoryview(part))
    return digest.digest() == ref.hash


def _touch(path: str) -> None:
    with suppress(OSError):  # Another user's file just ages.
        os.utime(path)


def _fill(
    folder: Folder, path: str, ref: Ref, fetch: Fetch, pause: Pause
) -> io.BufferedReader | None:
    """Fetch the value into the cache. Return None if the cache is to be looked at again."""
    name = path + ".part"
    try:
        partial = os.open(name, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o644)
    except PermissionError:
        if not os.path.exists(name):
            raise
        _outwait(name, pause)
        return None
    try:
        if not _await_lock(partial, name, fcntl.LOCK_EX, pause):
            return None
        try:
            return _open_if_sound(folder, path, ref) or _fetch_into(partial, name, path, ref, fetch)
        finally:
            _remove_own(partial, name)
    finally:
        os.close(partial)


def _outwait(name: str, pause: Pause) -> None:
    """Wait for another user's fetch, and remove the partial file that it has left."""
    with (
        suppress(FileNotFoundError),
        open(os.open(name, os.O_RDONLY | os.O_NOFOLLOW), "rb") as file,
    ):
        _await_lock(file.fileno(), name, fcntl.LOCK_SH, pause)
        _remove_own(file.fileno(), name)


def _fetch_into(
    partial: int, name: str, path: str, ref: Ref, fetch: Fetch
) -> io.BufferedReader | None:
    if SystemRandom().random() * room() <= _TRIMS_PER_FILL * ref.size:
        _trim(os.path.dirname(path), room() - ref.size)
    if os.fstat(partial).st_size:  # After a truncation, ext4 writes the file out at its close.
        os.ftruncate(partial, 0)
    # Other machines see the bytes of a shared folder's file once a descriptor has been closed.
    with open(os.dup(partial), "wb") as sink:
        fetch(ref, sink.write)
    if _is_at(partial, name):
        os.rename(name, path)
    return open(path, "rb") if _is_at(partial, path) else None


def _await_lock(partial: int, name: str, kind: int, pause: Pause) -> bool:
    """Return False once the file has lost its name. That of a stalled fetcher is removed."""
    size, grew_at = 0, time.monotonic()
    while _is_at(partial, name):
        with suppress(BlockingIOError):
            fcntl.flock(partial, kind | fcntl.LOCK_NB)
            return _is_at(partial, name)
        pause(_LOCK_POLL_SECONDS)
        if (now := os.fstat(partial).st_size) != size:
            size, grew_at = now, time.monotonic()
        elif time.monotonic() - grew_at > _STALLED_SECONDS:
            _remove_own(partial, name)
    return False


def _is_at(descriptor: int, path: str) -> bool:
    try:
        return os.path.samestat(os.fstat(descriptor), os.lstat(path))
    except OSError:
        return False


def _remove_own(descriptor: int, path: str) -> None:
    if _is_at(descriptor, path):
        with suppress(FileNotFoundError):
            os.remove(path)


def _trim(folder: str, left: float) -> None:
    """Remove the files that were used longest ago. Those of the last minute may be needed soon."""
    files = []
    for name in filter(_CACHED_NAME.fullmatch, os.listdir(folder)):
        with suppress(OSError):
            path = os.path.join(folder, name)
            files.append((os.lstat(path), path))
    for info, path in sorted(files, key=lambda file: -file[0].st_mtime):
        left -= info.st_size
        with suppress(OSError):  # It may have been used or removed since the listing.
            if left < 0 and time.time() - os.lstat(path).st_mtime > _STALLED_SECONDS:
                os.remove(path)
