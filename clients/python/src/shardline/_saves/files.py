"""Turns bytes, a file or a folder into a job's state, and back.

A file's state is its bytes. A folder's is a tar archive whose first entry is the folder `_ROOT`, by
which it is known. The command line reads and writes the same form.
"""

from __future__ import annotations

import os
import shutil
import stat
import tarfile
from pathlib import Path
from typing import IO, Any, Protocol

from .._values.transfer import Source, view_of
from ..errors import Invalid

_ROOT = "shardline-saved-folder"
_FOLDER_START = f"{_ROOT}/\0".encode()
_USE_PATH = "this job has saved a folder; use job.saved_path"
_CHUNK_BYTES = 1 << 20


class Sink(Protocol):
    def write(self, data: Any, /) -> object: ...


def pack(source: Source, sink: Sink) -> None:
    """Write the state of source. Raise if any of it changes meanwhile."""
    if not isinstance(source, (str, os.PathLike)):
        sink.write(view_of(source, "save"))
    elif not os.fspath(source):
        raise Invalid("save takes bytes or a path, and this path is empty")
    elif not os.path.isdir(source):
        with _open_regular(Path(source)) as file:
            before = os.fstat(file.fileno())
            shutil.copyfileobj(file, sink, _CHUNK_BYTES)
            _check_unchanged(file, before)
    else:
        versions = _versions(Path(source))
        with tarfile.open(fileobj=sink, mode="w|", bufsize=1 << 16) as archive:  # type: ignore[call-overload]
            root = tarfile.TarInfo(_ROOT)
            root.type, root.mode = tarfile.DIRTYPE, 0o700
            archive.addfile(root)
            _add_entries(archive, Path(source), _ROOT)
        # Files from before and after a change would make a state that never was.
        if changes := versions ^ _versions(Path(source)):
            raise _changed(min(changes)[0])


def _versions(folder: Path) -> set[tuple[Path, int, int, int]]:
    versions = set()
    for path in folder.iterdir():
        now = path.lstat()
        if stat.S_ISDIR(now.st_mode):
            versions |= {(path, now.st_ino, 0, 0), *_versions(path)}
        else:
            versions.add((path, now.st_ino, now.st_size, now.st_mtime_ns))
    return versions


def _add_entries(archive: tarfile.TarFile, folder: Path, name: str) -> None:
    for path in sorted(folder.iterdir()):
        entry = tarfile.TarInfo(f"{name}/{path.name}")
        if path.is_symlink():
            entry.type, entry.linkname = tarfile.SYMTYPE, os.readlink(path)
            archive.addfile(entry)
        elif path.is_dir():
            entry.type, entry.mode = tarfile.DIRTYPE, 0o700
            archive.addfile(entry)
            _add_entries(archive, path, entry.name)
        else:
            with _open_regular(path) as file:
                before = os.fstat(file.fileno())
                entry.size, entry.mode = before.st_size, before.st_mode & 0o777
                entry.mtime = before.st_mtime
                archive.addfile(entry, file)
                _check_unchanged(file, before)


def _open_regular(path: Path) -> IO[bytes]:
    if not stat.S_ISREG(path.stat().st_mode):
        raise Invalid(f"{path} is neither a file nor a folder")
    return path.open("rb")


def _check_unchanged(file: IO[bytes], before: os.stat_result) -> None:
    after = os.fstat(file.fileno())
    if (after.st_size, after.st_mtime_ns) != (before.st_size, before.st_mtime_ns):
        raise _changed(file.name)


def _changed(path: object) -> Invalid:
    return Invalid(
        f"{path} changed while it was being saved; save it once it is completely written"
    )


def unpack(path: Path) -> None:
    """Replace the file of a folder's state by that folder. Leave any other file as it is."""
    with path.open("rb") as file:
        if file.read(len(_FOLDER_START)) != _FOLDER_START:
            return
        file.seek(0)
        path.unlink()
        path.mkdir(0o700)
        with tarfile.open(fileobj=file, mode="r:") as archive:
            for entry in archive:
                _unpack_entry(archive, entry, path)


def _unpack_entry(archive: tarfile.TarFile, entry: tarfile.TarInfo, folder: Path) -> None:
    """Write nothing outside the folder or through a link, and keep the first of two entries."""
    name = Path(os.path.normpath(f"{entry.name}/".removeprefix(f"{_ROOT}/")))
    if name.is_absolute() or ".." in name.parts:
        raise Invalid(f"the saved folder has an entry outside it: {entry.name!r}")
    for above in reversed(name.parents):
        if not os.path.lexists(folder / above):
            (folder / above).mkdir(0o700)
        elif not stat.S_ISDIR((folder / above).lstat().st_mode):
            raise Invalid(f"the saved folder has an entry that may be outside it: {entry.name!r}")
    if os.path.lexists(path := folder / name):
        return
    if entry.isdir():
        path.mkdir(0o700)
    elif entry.issym():
        path.symlink_to(entry.linkname)
    elif entry.isreg() and (content := archive.extractfile(entry)):
        with path.open("xb") as file:
            shutil.copyfileobj(content, file, _CHUNK_BYTES)
        path.chmod(entry.mode & 0o777)
        os.utime(path, (entry.mtime, entry.mtime))
    else:
        raise Invalid(f"{entry.name!r} in the saved folder is no file, folder or symbolic link")


def read(path: Path) -> bytes:
    """Return the bytes of a state that has been put back."""
    if path.is_dir():
        raise Invalid(_USE_PATH)
    return path.read_bytes()


def unless_folder(state: bytes) -> bytes:
    if state.startswith(_FOLDER_START):
        raise Invalid(_USE_PATH)
    return state
