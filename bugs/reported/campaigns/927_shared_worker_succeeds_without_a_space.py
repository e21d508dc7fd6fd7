"""A worker serves two spaces until done. The second group's jobs come 35 s after its start, while the first group's still run. The
worker must do them, or not exit with 0. CONTROL=1 writes them after 5 s."""

from userlib import *

with Cluster(nodes=1, shards=4) as c:
    for name in "kinases", "proteases":
        assert c.cli("space", "create", name).returncode == 0
    c.http().must("out", "kinases", tuples=[["job", n] for n in range(45)])
    worker = c.spawn(
        "work",
        '("job", ?int)',
        "--space",
        "kinases,proteases",
        "--until-done",
        "--",
        "sh",
        "-c",
        "sleep 1",
    )
    time.sleep(5 if CONTROL else 35)
    c.http().must("out", "proteases", tuples=[["job", n] for n in range(5)])
    code = worker.wait(80)
    left = c.http().must("count", "proteases", pattern=["job", INT])["waiting"]
verdict(
    left == 0 or code != 0,
    f"the worker exited with {code}, and {left} of the second space's 5 jobs are waiting",
)
