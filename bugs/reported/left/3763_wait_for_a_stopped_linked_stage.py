"""No failure of servers costs a job a try. A healthy job ends with `wait A`, whose workers have named B as its earlier stage.
Both are long done, but B's shard has no majority. CONTROL=1 has the job name B too."""

from _down import *

with Cluster(nodes=5, shards=12) as c:
    p = Partly(c)
    job, stages = p.bag("job", False), [p.bag("near", False), p.bag("far", True)]
    a, b = (f'("{name}", ?int)' for name in stages)
    for name in stages:
        put(c, [1], name)
    c.cli("work", b, "--until-done", "--", "true")
    c.cli("work", a, "--until-done", "--after", b, "--", "true")
    p.down()
    time.sleep(2)
    p.http.must("out", tuple=[job, 1])
    script = f"sleep 4.1; {BIN} wait '{a}'" + f" --after '{b}'" * CONTROL
    w = c.spawn(
        "work",
        f'("{job}", ?int)',
        "--tries",
        2,
        "--time-limit",
        "5s",
        "--",
        "sh",
        "-ec",
        script,
        stderr=open(c.dir / "worker", "w"),
    )
    p.outcome(job, 18)
    p.up()
    counts, parked = p.outcome(job, 25)
    w.terminate()
    w.wait()
    print((c.dir / "worker").read_text()[-700:])
    verdict(not parked, f"{counts}; {parked}")
