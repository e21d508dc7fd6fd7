"""A node keeps within its --memory, and tuples that do not fit stay on disk (sizing.md: "Waiting jobs and results stay on disk").
A screen has 250 targets, and keeps the best 100,000 results of each, which is within the limits of 1,024 bags and N = 100,000.
The node has --memory 256MiB. It is right to store them within that, or to refuse a cap. With CONTROL=1 the bags have no cap, and keep all."""

from wirelib import *
import random

MEMORY, ALLOWED, TARGETS, KEEP = 256, 340, 250, 100_000
rows = [pack(n) + pack(random.random()) for n in range(KEEP)]
with Cluster("--memory", f"{MEMORY}MiB", nodes=1) as c:
    h, w = c.http(), Wire(c.addrs[0], wait=100)
    space, end = w.space("default"), time.time() + 240
    for target in range(TARGETS):
        name = f"score-{target}"
        if (
            not os.environ.get("CONTROL")
            and h.post("set_bag", pattern=[name, INT, FLOAT], keep=KEEP, field=2)[0] != 200
        ):
            say("a cap was refused")
        head = b"\x93" + pack(name)
        reply = w.call(op=3, space=space, tuples=head + head.join(rows))
        assert "code" not in reply, reply
        if time.time() > end:
            break
    peak = c.rss("VmHWM")[0]
    c.kill(0, signal.SIGTERM)
    c.start(0)
    assert c.ready(60)
    time.sleep(5)
    idle = c.rss()[0]
verdict(
    max(peak, idle) <= ALLOWED,
    f"with {target + 1} bags, a node with --memory {MEMORY}MiB peaked at {peak} MiB, and holds {idle} MiB when idle after a restart",
)
