"""An update with no match "waits for one" (concepts.md, "Updates"). In each of six bags, four workers take turns with one tuple: each
takes it, holds it for 0.1 s, and puts it back. The nodes are far from busy. An add to that tuple should get its turn, as it does
within half a second in a narrow bag. CONTROL=1 keeps the bags on one shard each."""

from lib import *
import shardline

BAGS, ADDS, LIMIT = 6, 2, 10
with Cluster() as c:
    stop, starved = threading.Event(), []
    spaces = [shardline.connect(addr) for addr in c.addrs]

    def scene(n):
        h, name, turns = c.http(n), f"state{n}", []
        h.must(
            "set_bag",
            pattern=[name, INT, INT],
            width="ordered" if os.environ.get("CONTROL") else "wide",
        )
        h.must("out", tuple=[name, 0, 0])

        def work(space):
            while not stop.is_set():
                _, turn, added = space.take(name, int, int)
                time.sleep(0.1)
                space.out(name, turn + 1, added)
                turns.append(turn)

        for i in range(4):
            workers.append(
                worker := threading.Thread(target=work, args=(spaces[i % 3],), daemon=True)
            )
            worker.start()
        time.sleep(3)
        for _ in range(ADDS):
            before, t = len(turns), time.time()
            status, _ = h.post(
                "update",
                kind="add",
                pattern=[name, INT, INT],
                field=2,
                delta=1,
                timeout_ms=1000 * LIMIT,
            )
            say(
                f"an add to {name} ended with {status} after {time.time() - t:.2f} s, in which its match was stored {len(turns) - before} times"
            )
            starved.append(status != 200)

    workers, cpu, began = [], sum(c.cpu()), time.time()
    threads(BAGS, scene)
    busy = (sum(c.cpu()) - cpu) / (time.time() - began)
    stop.set()
    [w.join(10) for w in workers]
    [s.close() for s in spaces]
    assert len(starved) == BAGS * ADDS
verdict(
    not any(starved),
    f"{sum(starved)} of {len(starved)} adds got no turn in {LIMIT} s, while the three nodes used {busy:.1f} cores",
)
