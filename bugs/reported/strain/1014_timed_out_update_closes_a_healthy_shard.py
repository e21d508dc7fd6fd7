"""Other shards being down never blocks a take that has a match (guarantees.md), nor any other request of a healthy shard.
Clients add to the sums of a wide bag, with a time-out of 2 s. Two of five nodes die, which stops some of the bag's parts and not its home.
The adders time out and leave. Then 1,000 idle workers per node begin to wait for jobs, in another space, on that healthy home shard.
An `out` of a job, and an `inp` of a tuple that is stored there, must succeed through every live node.
With CONTROL=1 the adders leave just before the nodes die."""

from outage import *
import random

with five_nodes() as c:
    healthy, h = healthy_shards(c), c.http()
    assert c.cli("space", "create", "other").returncode == 0
    sums = name_on(c, healthy, "default", "sum", INT, INT, STRING)
    home = home_of(c, "default", sums, INT, INT, STRING)
    job, note = (name_on(c, {home}, "other", prefix, INT) for prefix in ("job", "note"))
    h.must("out", "other", tuples=[[note, n] for n in range(9)])
    h.must("set_bag", pattern=[sums, INT, INT, STRING], width="wide")
    time.sleep(1)
    for first in range(0, 2000, 10):
        h.must(
            "out",
            tuples=[[sums, n, 0, "C" * 700] for n in range(first, first + 10)],
            id=f"load-{first}",
        )
    stop, endings = threading.Event(), []

    def add(i):
        g = c.http(LIVE[i % 3], 20)
        for _ in range(100_000):
            if stop.is_set():
                break
            endings.append(
                code_of(
                    g.post(
                        "update",
                        kind="add",
                        pattern=[sums, random.randrange(2000), INT, STRING],
                        field=2,
                        delta=1,
                        timeout_ms=2000,
                    )
                )
            )

    adders = threading.Thread(target=threads, args=(150, add))
    adders.start()
    time.sleep(2)
    if CONTROL:
        stop.set()
        adders.join()
    for i in DEAD:
        c.procs[i].kill()
    time.sleep(3)
    stop.set()
    adders.join()
    say("the adds ended with", {e: endings.count(e) for e in set(endings)})

    workers = [Wire(c.addrs[i]) for i in LIVE]
    space = workers[0].space("other")
    for slot in range(1, 1001):
        for w in workers:
            w.send(
                op=4,
                slot=slot,
                seq=1,
                stamp=w.welcome["stamp"],
                space=space,
                pattern=pack([job, [1]]),
            )
        time.sleep(0.003)
    time.sleep(1)

    answers = {}

    def ask(i):
        op, body = [("out", {"tuple": [job, i]}), ("inp", {"pattern": [note, INT]})][i // 3]
        answers[f"{op} at node {i % 3}"] = code_of(
            c.http(LIVE[i % 3], 40).post(op, "other", timeout_ms=25_000, **body)
        )

    threads(6, ask)
    say(
        "shard",
        home,
        "is led by",
        c.status()["shards"][home].get("leader"),
        "; held calls:",
        [c.metric(i, "shardline_held_back_calls") for i in LIVE],
    )
failed = {k: v for k, v in sorted(answers.items()) if v != "ok"}
verdict(
    not failed, f"{len(failed)} of 6 requests to a healthy shard got no answer in 25 s: {failed}"
)
