"""The programs of earlier releases, from git's history."""

import functools
import os
import subprocess
import tempfile

COMMITS = {"0.2": "b09b0e1", "0.3": "05dc9b3", "0.4": "5b892d3d"}


@functools.cache
def released_program(release="0.2"):
    source = tempfile.mkdtemp(dir=os.environ.get("CASE_DIR"))
    archive = subprocess.check_output(["git", "archive", COMMITS[release]])
    subprocess.run(["tar", "-x", "-C", source], input=archive, check=True)
    build = ["go", "build", "-trimpath", "-pgo=off", "-buildvcs=false", "./cmd/shardline"]
    subprocess.run(build, cwd=source, check=True)
    return f"{source}/shardline"
