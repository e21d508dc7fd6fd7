"""A function gives the same results under `space.work` as in a plain loop (bug 131).
docs/python.md: context variables "are kept", unless one holds a connection, a file or an event
loop. This one holds settings with a number and an ordinary logger, which writes to standard error.
CONTROL=1 leaves the logger out."""

import subprocess
import sys

from harness.cluster import INT, Cluster, verdict

WORK = """
import contextvars, dataclasses, logging, os, shardline
logging.basicConfig()

@dataclasses.dataclass
class Settings:
    bonus: int = 0
    log: object = None

settings = contextvars.ContextVar("settings", default=Settings())
settings.set(Settings(1, None if os.environ.get("CONTROL") else logging.getLogger("screen")))
space = shardline.connect()
space.out_many(("job", n) for n in range(20))
space.work(lambda job: job.out("result", job.tuple[1], job.tuple[1] + settings.get().bonus), "job", int, processes=2, until_done=True)
"""
with Cluster(nodes=1, shards=1) as c:
    subprocess.run([sys.executable, "-c", WORK], env=c.env, timeout=25, check=True)
    results = c.http().must("scan", pattern=["result", INT, INT])["tuples"]
    wrong = sum(answer != n + 1 for _, n, answer in results)
    verdict(
        len(results) == 20 and not wrong,
        f"{len(results)} of 20 jobs are done, {wrong} with the variable's default for its value",
    )
