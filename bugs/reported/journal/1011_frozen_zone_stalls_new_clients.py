"""Any request is answered within 5 s of a majority being reachable (docs/internals/promises.md). One of three zones of five nodes is frozen, so its ports still
accept connections. Every shard has long had a new leader when 800 commands start. With CONTROL=1 the zone's nodes are killed instead."""

from placed import *


class Zones(Cluster):
    def start(self, i, *flags):
        super().start(i, *flags, "--zone", "abc"[i % 3])


with Zones("--memory", "256MiB", "--rebuild-after", "10m", nodes=15, shards=8) as c:
    assert until(lambda: all(len({n % 3 for n in held}) == 3 for held in layout(c)[0]), 60)
    c.http().must("out", tuple=["target", 1])
    for n in range(2, 15, 3):
        c.kill(n, signal.SIGKILL if CONTROL else signal.SIGSTOP)
    time.sleep(5)
    assert c.http().must("rdp", pattern=[ANY] * 3, timeout_ms=2000)["tuple"] is None
    runs = []

    def client(n):
        time.sleep(n * 0.03)
        runs.append(c.cli("rd", '("target", ?int)', "--timeout", "40s"))

    threads(800, client)
    late = [r.took for r in runs if r.took > 5]
    verdict(
        not late,
        f"{len(late)} of 800 reads took over 5 s; the median was {sorted(r.took for r in runs)[400]:.2f} s and the longest {max(r.took for r in runs):.1f} s; {sum(r.returncode != 0 for r in runs)} failed",
    )
