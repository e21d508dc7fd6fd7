"""docs/python.md: `OutcomeUnknown` is for a write that may have happened. In a Python without
`os.memfd_create`, as on macOS or from conda-forge, `space.table` raises it on a full $TMPDIR, with
no cause. CONTROL=1 gives $TMPDIR room."""

import os
import subprocess
import tempfile

from harness.cluster import Cluster, verdict

import shardline

vars(os).pop("memfd_create", None)
with Cluster(nodes=1, shards=4) as c, shardline.connect(c.addrs) as space:
    space.out_many([("result", n, os.urandom(50).hex()) for n in range(100_000)])
    (small := c.dir / "tmp").mkdir()
    size = "64m" if os.environ.get("CONTROL") else "1m"
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", small], check=True)
    os.environ["TMPDIR"] = tempfile.tempdir = str(small)
    try:
        outcome = space.table("result", int, str).num_rows
    except (shardline.ShardlineError, OSError) as error:
        outcome = error
    subprocess.run(["umount", "-l", small], check=True)
says_why = "space" in str(outcome) and not isinstance(outcome, shardline.OutcomeUnknown)
verdict(outcome == 100_000 or says_why, f"table gave {outcome!r}")
