"""Writes with `check` ask every shard, and must not take a node past its --memory.
One connection sends 16,000 of them, which is under 1 MB, to a cluster of 1,024 shards.
CONTROL=1 sends open counts, which also ask every shard."""

from wirelib import *

MEMORY, REQUESTS = 512, 16_000
request = (
    {"op": 14, "pattern": pack([[0]])}
    if os.environ.get("CONTROL")
    else {"op": 3, "tuples": pack([1]), "check": True}
)

with Cluster("--memory", f"{MEMORY}MiB", shards=1024) as c:
    w = Wire(c.addrs[0], wait=30, resends=True)
    space = w.space("default")
    with Watch(c, "checks") as watch:

        def drain():
            try:
                while w.receive():
                    pass
            except OSError:
                pass

        threading.Thread(target=drain, daemon=True).start()
        try:
            for slot in range(REQUESTS):
                w.send(slot=slot, seq=9, stamp=w.welcome["stamp"], space=space, **request)
        except OSError:
            pass
        end = time.time() + 20
        while time.time() < end and max(c.rss()) < 4 * MEMORY:
            time.sleep(0.1)
        peak = max(c.rss("VmHWM"))
        if peak >= 4 * MEMORY:
            [c.kill(i) for i in c.procs]  # spare the machine

verdict(peak <= 1.5 * MEMORY, f"peak {peak} MiB with --memory {MEMORY}MiB")
