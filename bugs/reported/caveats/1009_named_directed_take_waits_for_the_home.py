"""A blocked take is woken whenever a match exists and its shard has a reachable majority. Known issue 89 says that a directed pattern
avoids its wait. Here 3 million jobs are loaded with default settings, and two of five nodes die, which stops the bag's home and leaves
most of its jobs on healthy shards. The claims have a directed pattern and an id. With CONTROL=1 they have no id."""

from lib import *

with Cluster(nodes=5) as c:
    time.sleep(5)
    pattern, TAKES = ["job", INT, STRING], 12
    c.http().must("out", tuple=["job", -1, "CCO"])
    c.load((f"{n},CCO\n" for n in range(3_000_000)), "--as", "job")
    say(c.cli("bag", "show", '("job", ?int, ?string)').stdout.strip())
    pairs = sorted(
        {tuple(sorted(c.addrs.index(a) for a in s["replicas"])[:2]) for s in c.status()["shards"]}
    )
    for pair in pairs:  # A bag of floats has the same home, and is narrow. So its count tells whether that shard is down.
        up = [i for i in range(5) if i not in pair]
        for i in pair:
            c.kill(i)
        time.sleep(3)
        if c.http(up[0]).post("count", pattern=["job", FLOAT, STRING], timeout_ms=3000)[0] != 200:
            break
        for i in pair:
            c.start(i)
        assert c.ready(60)
    else:
        raise SystemExit("no two nodes stop the home")
    codes = {}

    def take(i):
        named = {} if os.environ.get("CONTROL") else {"id": f"claim-{i}"}
        codes[i] = c.http(up[i % 3]).post(
            "claim", pattern=pattern, lease_ms=60_000, timeout_ms=15_000, **named
        )[0]

    threads(TAKES, take)
    free = c.http(up[0]).post("claim", pattern=pattern, timeout_ms=5000)[1]
    verdict(
        all(s == 200 for s in codes.values()),
        f"{sum(s != 200 for s in codes.values())} of {TAKES} claims got no job in 15 s, while a claim with no id got {free}",
    )
