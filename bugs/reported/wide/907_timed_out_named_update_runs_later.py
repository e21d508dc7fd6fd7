"""`timeout` means that "the request changed nothing and never will" (guarantees.md, "How a request can end").
Two of five nodes are down, so a part of a wide bag is down while its home serves. A script's named add waits, and the script is killed.
Its next run repeats the add with the same ID, and is told `timeout`. Nobody sends that ID again, so the add must never run.
Any other answer to the repeat is right too. CONTROL=1 leaves out the run that is killed."""

from lib import *
import itertools

with Cluster(nodes=5, shards=8) as c:
    h, pattern = c.http(), ["total", INT]
    home = h.must("set_bag", pattern=pattern, width="wide")["shards"][0]
    time.sleep(3)
    replicas = {s["id"]: {c.addrs.index(a) for a in s["replicas"]} for s in c.status()["shards"]}
    stops = lambda pair: {shard for shard, nodes in replicas.items() if set(pair) <= nodes}
    dead = next(
        pair
        for pair in reversed(list(itertools.combinations(range(5), 2)))
        if stops(pair) and home not in stops(pair)
    )
    live = next(i for i in range(5) if i not in dead)
    for i in dead:
        c.kill(i)
    time.sleep(3)
    say(f"the home is shard {home}; shards {sorted(stops(dead))} are down")
    if not os.environ.get("CONTROL"):
        first = c.spawn(
            "update",
            '("total", ?int)',
            "--add",
            5,
            "--initial",
            '("total", 0)',
            "--id",
            "add-17",
            "--addr",
            c.addrs[live],
        )
        time.sleep(3)
        assert first.poll() is None, "the first try should wait for the shards that are down"
        first.kill()
        first.wait()
        time.sleep(2)
    h = c.http(live)
    status, reply = h.post(
        "update",
        kind="add",
        pattern=pattern,
        field=1,
        delta=5,
        initial=["total", 0],
        id="add-17",
        timeout_ms=2000,
    )
    say("the repeat was answered", status, reply)
    timed_out = status == 504 and reply["error"]["code"] == "timeout"
    time.sleep(3)
    for i in dead:
        c.start(i)
    assert c.ready(60)
    time.sleep(3)
    total = h.must("rdp", pattern=pattern)["tuple"]
verdict(
    not timed_out or total is None,
    f"the add ended with {reply['error']['code'] if status != 200 else 'a result'}, and the total is now {total}",
)
