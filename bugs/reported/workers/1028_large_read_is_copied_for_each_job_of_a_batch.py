"""The jobs of one of a worker's batches take at most 256 MiB (docs/reference/limits.md), and a worker keeps a large parameter once
(docs/reference/workers.md). Here 600 tiny jobs share one parameter of 900 KB. The worker must stay under 1.25 GiB.
With CONTROL=1 the parameter has 900 bytes."""

from common import *

CHILD = """
import json
source, sink = open(3, "rb", 1 << 20, closefd=False), open(3, "w", closefd=False)
def send(**message): print(json.dumps(message), file=sink, flush=True)
send(type="ready", version=1, batch=True)
for line in source:
    batch = json.loads(line)
    for _ in range(batch["count"]): source.readline()
    send(type="done", n=batch["n"])
"""
with Cluster(shards=4) as c:
    out(c, [["receptor", "C" * (900 if CONTROL else 900_000)]] + [["job", i] for i in range(600)])
    worker = subprocess.Popen(
        [
            BIN,
            "work",
            '("job", ?int)',
            "--persistent",
            "--batch",
            "600",
            "--until-done",
            "--read",
            '("receptor", ?string)',
            "--",
            sys.executable,
            write(c, "child.py", CHILD),
        ],
        env=c.env,
    )
    _, status, usage = os.wait4(worker.pid, 0)
verdict(
    status == 0 and usage.ru_maxrss < 1280 << 10,
    f"the worker's memory peaked at {usage.ru_maxrss >> 10} MiB",
)
