"""A child repeats no write at the top of the program's modules. Here a library imports one of them.
CONTROL=1 leaves that import out."""

import os
import sys
import tempfile
from importlib import import_module
from pathlib import Path

from harness.cluster import Cluster, verdict

import shardline

with tempfile.TemporaryDirectory() as name, Cluster(nodes=1, shards=1) as c:
    folder = Path(name)
    (installed := folder / "site-packages").mkdir()
    runs = folder / "runs"
    (folder / "lab.py").write_text(f"with open({str(runs)!r}, 'a') as file: file.write('x')")
    first_line = "" if os.environ.get("CONTROL") else "import lab"
    (installed / "library.py").write_text(f"{first_line}\ndef score(): return 1")
    sys.path += name, str(installed)
    import_module("lab")
    score = import_module("library").score
    with shardline.connect(c.addrs) as space:
        space.out("job", 1)
        space.work(lambda job: job.out("score", score()), "job", int, until_done=True)
    verdict(runs.read_text() == "x", f"the module ran {len(runs.read_text())} times")
