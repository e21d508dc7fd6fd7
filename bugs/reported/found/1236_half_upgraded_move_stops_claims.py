"""Bug 1236, half upgraded: moves that fill a space to 80% of its quota must not stop its claims.
With CONTROL=1 all nodes run 0.4."""

from harness.release import released_program
from lib import *
import shardline

old = released_program("0.4")
with Cluster(
    shards=16, bins=dict.fromkeys(range(3) if os.environ.get("CONTROL") else [0], old)
) as c:
    time.sleep(6)
    c.cli("space", "create", "a")
    s, a = shardline.connect(c.addrs), shardline.connect(c.addrs, space="a")
    s.set_space("a", max_bytes=1 << 20)
    stop, refused = False, {}
    for i in range(8):
        a.out_many([(f"j{i}", k) for k in range(900)])

    def claim(i):
        h = c.http(i)
        home = h.must("bag", "a", pattern=[f"j{i}", INT])["shards"][0]
        leader = c.status()["shards"][home]["leader"]
        while not stop:
            refused[leader] = refused.get(leader, 0) + 0
            if h.post("claim", "a", pattern=[f"j{i}", INT], timeout_ms=500)[0] == 429:
                refused[leader] += 1
            time.sleep(0.015)

    th = threading.Thread(target=threads, args=(8, claim), daemon=True)
    th.start()
    for r in range(6):
        s.out_many([(f"b{r}", "x" * 8000)] * 95)
        s.move(f"b{r}", str, to_space="a")
        time.sleep(0.5)
        a.cancel(f"b{r}", str)
        time.sleep(1.5)
    stop = True
    th.join()
    verdict(
        not any(refused.values()), f"claims refused, by leader (the first port runs 0.4): {refused}"
    )
