# needs: pyarrow
"""An export to a file with one of Arrow's endings must be an Arrow file of that form, or be refused.
CONTROL=1 exports only the stream, with --format arrow."""

from lib import *
import pyarrow, pyarrow.ipc

CONTROL = bool(os.environ.get("CONTROL"))
readers = {"results.arrows": pyarrow.ipc.open_stream}
if not CONTROL:
    readers |= {"results.arrow": pyarrow.ipc.open_file, "results.feather": pyarrow.ipc.open_file}
with Cluster(nodes=1) as c:
    c.cli("out", '("result", 1, -7.5)', '("result", 2, -9.25)')
    wrong = {}
    for name, read in readers.items():
        if (
            c.cli(
                "export",
                '("result", ?int, ?float)',
                "-o",
                c.dir / name,
                *(["--format", "arrow"] if CONTROL else []),
            ).returncode
            == 0
        ):
            data = (c.dir / name).read_bytes()
            try:
                assert read(data).read_all().num_rows == 2
            except (pyarrow.ArrowException, OSError):
                wrong[name] = data[:14]
verdict(not wrong, f"{len(wrong)} of {len(readers)} exports succeeded and cannot be read: {wrong}")
