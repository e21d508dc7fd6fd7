"""How states are packed and unpacked. A folder follows the same rule as in Go."""

import io
import tarfile

import numpy
import pytest

from shardline import Invalid
from shardline._saves import files


def unpacked(tmp_path, *entries):
    path = tmp_path / "saved"
    with tarfile.open(path, "w") as archive:
        root = tarfile.TarInfo("shardline-saved-folder")
        root.type = tarfile.DIRTYPE
        archive.addfile(root)
        for name, content in entries:
            entry = tarfile.TarInfo(f"shardline-saved-folder/{name}")
            if isinstance(content, bytes):
                entry.size = len(content)
                archive.addfile(entry, io.BytesIO(content))
            else:
                entry.type, entry.linkname = tarfile.SYMTYPE, str(content)
                archive.addfile(entry)
    files.unpack(path)
    return path


@pytest.mark.parametrize("name", ["loop/../link/notes", "link/notes", "../outside/notes"])
def test_nothing_is_written_outside_the_folder(tmp_path, name):
    (outside := tmp_path / "outside").mkdir()
    with pytest.raises(Invalid):
        unpacked(tmp_path, ("loop", "loop"), ("link", outside), (name, b"new"))
    assert not list(outside.iterdir())


def test_the_first_of_two_entries_stands(tmp_path):
    folder = unpacked(tmp_path, ("run/state", b"checked"), ("run/state", b"newer"))
    assert (folder / "run/state").read_bytes() == b"checked"


def test_an_array_is_saved_in_the_order_of_c_however_it_lies():
    transposed, state = numpy.arange(6.0).reshape(2, 3).T, io.BytesIO()
    files.pack(transposed, state)
    assert state.getvalue() == transposed.tobytes("C")
