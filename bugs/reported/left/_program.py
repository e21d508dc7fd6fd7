"""Runs a script on a real node. It sees `space`, `CONTROL`, `work(f)` and `submit(f, *args)`, and must end with exit 0.
To try 0.6, put its clients/python/src first in PYTHONPATH."""

from lib import *

OPENING = """import os, shardline
space, CONTROL = shardline.connect(), os.environ.get("CONTROL") == "1"
def work(f, **options):
    space.out("job", 1)
    space.work(lambda job: job.out("result", repr(f())), "job", int, until_done=True, **options)
    return space.take("result", str)[1]
def submit(f, *args):
    with space.executor(processes=1) as pool:
        return repr(pool.submit(f, *args).result())
def same(got, want):
    assert got == repr(want), f"the job gave {got}, and the program {want!r}"
"""


def check(text, control=None, files={}):
    """control is (old, new), a replacement in the text that leaves the trigger out."""
    if control and os.environ.get("CONTROL") == "1":
        assert control[0] in text
        text = text.replace(*control)
    with Cluster(nodes=1, shards=4) as c:
        for name, each in {"main.py": OPENING + text, **files}.items():
            (c.dir / name).write_text(each)
        p = subprocess.run(
            [sys.executable, "main.py"],
            cwd=c.dir,
            env=c.env | {"SHARDLINE_CACHE": str(c.dir / "cache")},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=200,
        )
        verdict(p.returncode == 0, (p.stdout.strip().splitlines() or ["right"])[-1])
