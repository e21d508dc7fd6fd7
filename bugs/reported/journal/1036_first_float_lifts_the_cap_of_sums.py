"""The bag of int sums keeps its best 3. One result is then printed as 2.5, and every later one is an int again. The sums must stay capped,
or the worker must refuse the float. With CONTROL=1 that result is an int too."""

from placed import *

with Cluster(nodes=1, shards=2) as c:
    c.http().must("set_bag", pattern=["total", STRING, INT], keep=3, field=2)
    c.http().must("out", tuples=[["job", n] for n in range(50)])
    script = (
        f'v=$2; [ $2 = 10 ] && v={2 if CONTROL else 2.5}; echo "(\\"total\\", \\"target$2\\", $v)"'
    )
    run = c.cli(
        "work",
        '("job", ?int)',
        "--until-done",
        "--allow-parked",
        "--add",
        "total:2",
        "--",
        "sh",
        "-c",
        script,
        "sh",
    )
    print(run.stdout, run.stderr)
    ints, floats = (count(c, 0, "total", STRING, kind)["waiting"] for kind in (INT, FLOAT))
    verdict(
        ints + floats <= 4,
        f"under a cap of 3, 49 ints and one other result left {ints} int sums and {floats} float sums; the worker exited with {run.returncode}",
    )
