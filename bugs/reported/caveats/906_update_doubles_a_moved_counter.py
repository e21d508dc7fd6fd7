"""Operations are linearizable, `update` among them, and a move doubles no tuple. Once a probe has shown that a counter has left
its old space, a probe finds it in the new one. So an add with an initial tuple must find it there too, and not start a second counter.
Each round moves a table of 30,000 counters. Nothing fails, but the links between nodes carry about 100 Mbit/s.
With CONTROL=1 each add is sent only after the move has been answered."""

from lib import *
from forwarder import Forwarder

ROUNDS, COUNTERS = 20, 30_000


class SlowLinks(Cluster):
    def start(self, i, *flags):
        link = Forwarder(int(self.addrs[i].split(":")[1]) + 50, self.addrs[i], rate=12_500_000)
        super().start(i, *flags, "--advertise", link.addr)


with SlowLinks(shards=16) as c:
    assert c.cli("space", "create", "new").returncode == 0
    mover, split = c.http(0), []
    for n in range(ROUNDS):
        name = f"done{n}"
        mover.must("out", tuples=[[name, f"target-{k:016}", 1000] for k in range(COUNTERS)])
        move = threading.Thread(
            target=lambda: mover.must(
                "move", pattern=[name, STRING, INT], to_space="new", max=COUNTERS
            )
        )
        move.start()

        def add(k):
            h, key = c.http(k), f"target-{k:016}"
            assert any(
                h.must("rdp", pattern=[name, key, INT])["tuple"] is None for _ in range(100_000)
            )
            if os.environ.get("CONTROL"):
                move.join()
            answer = h.must(
                "update",
                "new",
                kind="add",
                pattern=[name, key, INT],
                field=2,
                delta=1,
                initial=[name, key, 0],
            )["tuple"]
            move.join()
            if answer[2] != 1001:
                split.append(
                    (
                        answer[2],
                        [
                            t[2]
                            for t in h.must("top", "new", pattern=[name, key, INT], field=2)[
                                "tuples"
                            ]
                        ],
                        h.must("rdp", "new", pattern=[name, key, INT])["tuple"][2],
                    )
                )

        threads(3, add)
    verdict(
        not split,
        f"{len(split)} of {3 * ROUNDS} counters of 1000 became two"
        + (
            "; one add of 1 answered {}, and left {}, of which rdp reads {}".format(*split[0])
            if split
            else ""
        ),
    )
