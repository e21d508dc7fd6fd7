"""The program of release 0.2, from git's history."""

import functools
import os
import subprocess
import tempfile

COMMIT = "b09b0e1"


@functools.cache
def released_program():
    source = tempfile.mkdtemp(dir=os.environ.get("CASE_DIR"))
    archive = subprocess.run(["git", "archive", COMMIT], stdout=subprocess.PIPE, check=True)
    subprocess.run(["tar", "-x", "-C", source], input=archive.stdout, check=True)
    build = ["go", "build", "-trimpath", "-pgo=off", "-buildvcs=false", "./cmd/shardline"]
    subprocess.run(build, cwd=source, check=True)
    return f"{source}/shardline"
