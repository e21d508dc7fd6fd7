"""Five nodes of which two go down, so that some shards have no majority while the others serve."""

from _go import *
import itertools


class Partly:
    def __init__(self, c):
        self.c = c
        time.sleep(2)
        status = c.status()
        shards = [set(s["replicas"]) for s in status["shards"]]
        at = lambda pair: {c.addrs[i] for i in pair}
        self.pair = max(
            itertools.combinations(range(5), 2), key=lambda p: sum(at(p) <= s for s in shards)
        )
        self.dead = {k for k, s in enumerate(shards) if at(self.pair) <= s}
        self.http = c.http(min({*range(5)} - {*self.pair}))

    def bag(self, stem, is_down):
        """A name for tuples (name, int) whose shard will be down, or up."""
        return next(
            n
            for k in range(999)
            if (self.http.must("bag", pattern=[n := f"{stem}{k}", INT])["shards"][0] in self.dead)
            == is_down
        )

    def down(self):
        [self.c.kill(i) for i in self.pair]

    def up(self):
        [self.c.start(i) for i in self.pair]

    def outcome(self, job, seconds=40):
        ask = lambda: self.http.must("count", pattern=[job, INT])
        until(lambda: (n := ask())["waiting"] + n["claimed"] == 0, seconds)
        return ask(), [
            j.get("error", "")[:120] for j in self.http.must("parked", pattern=[job, INT])["jobs"]
        ]
