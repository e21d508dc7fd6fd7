"""What a child's files hold once `work` has ended."""

import bz2
import gzip
import lzma
import tarfile
import zipfile

import pytest


@pytest.mark.parametrize("files", ["job.state", "opened"])
def test_the_compressed_files_of_setup_are_whole(run, tmp_path, files):
    run(f"""
        import bz2, gzip, io, lzma, tarfile, zipfile
        def setup():
            global opened
            opened = [kind.open(kind.__name__, "wt") for kind in (bz2, gzip, lzma)]
            opened.append(io.TextIOWrapper(zipfile.ZipFile("zip", "w").open("rows", "w")))
            opened.append(tarfile.open("tar", "w:gz"))
            return opened
        def dock(job):
            *texts, archive = {files}
            archive.addfile(tarfile.TarInfo("pose"))
            for file in texts:
                print("pose", file=file)
        space.out_many([("job",)] * 3)
        space.work(dock, "job", setup=setup, until_done=True)
    """)
    for kind in bz2, gzip, lzma:
        assert kind.decompress((tmp_path / kind.__name__).read_bytes()) == b"pose\n" * 3
    with zipfile.ZipFile(tmp_path / "zip") as zipped, tarfile.open(tmp_path / "tar") as archive:
        assert (zipped.read("rows"), archive.getnames()) == (b"pose\n" * 3, ["pose"] * 3)
