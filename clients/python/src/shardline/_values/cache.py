"""The folder in which processes share the values that they have fetched.

Whoever holds the lock on a value's partial file fetches it, and the others wait. A file is hashed
at each use, so none needs to be synced or trusted. docs/internals/protocol.md has the rules,
which the Go library follows too.
"""

from __future__ import annotations

import fcntl
import hashlib
import io
import os
import re
import time
from collections.abc import Callable
from contextlib import suppress
from random import SystemRandom

from ..errors import Forbidden, Invalid
from .refs import Ref

Fetch = Callable[[Ref, Callable[[memoryview], object]], None]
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


def open_value(ref: Ref, fetch: Fetch, pause: Pause) -> io.BufferedReader:
    """Return the value's file, whose hash is right."""
    path = os.path.join(_folder(), ref.hash.hex())
    while True:
        if file := _open_if_sound(path, ref) or _fill(path, ref, fetch, pause):
            return file


def _folder() -> str:
    if chosen := os.environ.get("SHARDLINE_CACHE"):
        os.makedirs(chosen, exist_ok=True)
        return os.path.abspath(chosen)
    folder = os.path.join(os.environ.get("TMPDIR") or "/tmp", f"shardline-values-{os.geteuid()}")
    os.makedirs(folder, 0o700, exist_ok=True)
    if os.lstat(folder).st_uid not in (0, os.geteuid()):
        raise Forbidden(f"{folder} belongs to another user; name another one in SHARDLINE_CACHE")
    return folder


def _open_if_sound(path: str, ref: Ref) -> io.BufferedReader | None:
    try:
        file = open(path, "rb")  # noqa: SIM115
    except OSError:
        return None
    digest = hashlib.sha256()
    while file.tell() <= ref.size and (part := file.read(1 << 18)):
        digest.update(part)
    if digest.digest() != ref.hash:
        file.close()
        return None
    with suppress(OSError):  # Another user's file just ages.
        os.utime(path)
    file.seek(0)
    return file


def _fill(path: str, ref: Ref, fetch: Fetch, pause: Pause) -> io.BufferedReader | None:
    """Fetch the value into the cache. Return None if the cache is to be looked at again."""
    name = path + ".part"
    partial = os.open(name, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o666)
    try:
        if not _await_lock(partial, name, pause):
            return None
        try:
            return _open_if_sound(path, ref) or _fetch_into(partial, name, path, ref, fetch)
        finally:
            _remove_own(partial, name)
    finally:
        os.close(partial)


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


def _await_lock(partial: int, name: str, pause: Pause) -> bool:
    """Return False once the file has lost its name. That of a stalled fetcher is removed."""
    size, grew_at = 0, time.monotonic()
    while _is_at(partial, name):
        with suppress(BlockingIOError):
            fcntl.flock(partial, fcntl.LOCK_EX | fcntl.LOCK_NB)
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
        if left < 0 and time.time() - info.st_mtime > _STALLED_SECONDS:
            with suppress(OSError):
                os.remove(path)
