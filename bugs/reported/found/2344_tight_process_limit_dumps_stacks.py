"""A worker of 16 slots runs under each of several tight limits on processes. It ends with advice, and without a dump of
stacks. Its node has the same user. CONTROL=1 gives it enough processes."""

from common import *

USER = 52344
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
WORK = "work", '("job", ?int)', "--until-done", "--jobs", "16", "--", "sh", "-c", "sleep 0.5"


def as_owner(_):
    os.chown(c.dir, USER, USER)
    return AS_USER


def run(*args, limit=4000):
    command = [*AS_USER, "prlimit", f"--nproc={limit}", BIN, *args]
    return subprocess.run(command, env=c.env, cwd=c.dir, capture_output=True, text=True)


c = Cluster(nodes=1, shards=2, wrap=as_owner)
with c:
    dumps = []
    for limit in [4000] if CONTROL else range(15, 100, 10):
        assert run("out", *[f'("job", {n})' for n in range(16)]).returncode == 0
        if "goroutine" in run(*WORK, limit=limit).stderr:
            dumps.append(limit)
verdict(not dumps, f"the worker dumped its stacks under the limits {dumps}")
