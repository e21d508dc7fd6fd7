"""Bug 1290: an unpause and a quota that timed out at a cut-off node must not undo later ones. With CONTROL=1 they are never sent."""

from lib import *
import shardline

with Cluster(shards=4) as c:
    s = shardline.connect(c.addrs[0])
    s.out("j", 1)
    for i in 1, 2:
        c.kill(i)
    time.sleep(2)
    for f in (
        []
        if os.environ.get("CONTROL")
        else [
            lambda: s.unpause("j", int, timeout=1),
            lambda: s.unpause("j", int, timeout=1),
            lambda: s.set_space("default", max_bytes=1 << 20, timeout=1),
        ]
    ):
        try:
            f()
        except shardline.ShardlineError as e:
            say(repr(e))
    time.sleep(float(os.environ.get("GAP", 0.5)))
    c.kill(0, signal.SIGSTOP)
    for i in 1, 2:
        c.start(i)
    c.ready(nodes=[1, 2])
    o = shardline.connect(c.addrs[1])
    o.pause("j", int)
    o.set_space("default", max_bytes=1 << 30)
    c.kill(0, signal.SIGCONT)
    time.sleep(6)
    job, spaces = o.try_claim("j", int), c.cli("space", "list").stdout
    verdict(job is None and "GiB" in spaces, f"a claim in the paused bag gave {job}; {spaces!r}")
