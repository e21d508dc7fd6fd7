"""A persistent child whose group gets a signal 3 s before its worker stores no half job. CONTROL=1 signals both at once."""

from lib import *

with Cluster(nodes=1, shards=4) as c:
    h = c.http()
    h.must("out", tuples=[["job", 1]])
    script = f"""trap : TERM; echo '{{"type":"ready","version":1}}' >&3; read job <&3; touch {c.dir}/child-$$
        sleep 60; echo '{{"type":"done","n":1,"outs":[["half"]]}}' >&3; read job <&3"""
    worker = c.spawn("work", '("job", ?int)', "--persistent", "--", "sh", "-c", script)
    children = lambda: [int(p.name[6:]) for p in c.dir.glob("child-*")]
    assert any(time.sleep(0.1) or children() for _ in range(300))
    time.sleep(1)
    if os.environ.get("CONTROL"):
        worker.terminate()
    os.killpg(os.getpgid(children()[0]), signal.SIGTERM)
    time.sleep(3)
    worker.terminate()
    worker.wait(30)
    halves = h.must("count", pattern=["half"])["waiting"]
verdict(halves == 0, f"{halves} stopped jobs are stored as done")
