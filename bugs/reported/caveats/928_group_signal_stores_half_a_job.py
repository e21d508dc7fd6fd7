"""A job that is stopped with its worker stores nothing. This is the part of known issue 387 that its argument does not cover: the signal
goes to each program's whole process group, as a scheduler's does, so a process of the worker's in that group would see it. The scripts
trap it and exit with 0, and the worker gets its own signal 3 s later. With CONTROL=1 the worker gets it at once."""

from lib import *

with Cluster(nodes=1, shards=4) as c:
    h = c.http()
    h.must("out", tuples=[["job", n] for n in range(4)])
    script = f"""trap 'exit 0' TERM; printf 'pose\\t%s\\t1\\n' $2; touch {c.dir}/script-$$; sleep 60 & wait; printf 'pose\\t%s\\t2\\n' $2"""
    worker = c.spawn("work", '("job", ?int)', "--jobs", 4, "--", "sh", "-c", script, "sh")
    scripts = lambda: [int(p.name[7:]) for p in c.dir.glob("script-*")]
    assert any(time.sleep(0.1) or len(scripts()) == 4 for _ in range(300))
    time.sleep(1)
    for pid in scripts():
        os.killpg(os.getpgid(pid), signal.SIGTERM)
    time.sleep(0 if os.environ.get("CONTROL") else 3)
    worker.terminate()
    worker.wait(30)
    halves, jobs = (
        h.must("count", pattern=["pose", INT, 1])["waiting"],
        h.must("count", pattern=["job", INT]),
    )
    verdict(
        halves == 0,
        f"{halves} of 4 stopped jobs are stored as done with half their poses; the jobs are {jobs}",
    )
