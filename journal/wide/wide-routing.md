# Routing over wide bags

[Wide bags](wide-bags.md) has the protocol. This file is the gateway's share of it: how a request finds a bag's shards, and how a worker is sent to one of them.

## Finding the shards

A route keeps the span that the hash gives, and so never changes. `span.Cache` adds what the homes have said. Each kind of request has one way to stay right with a stale cache:

| Who | How | File |
|---|---|---|
| Pools, stock tables and blocked reads | They follow the span, through one call that waits at each home. While that home is silent, they ask every shard. | `span/follower.go` |
| Probes and `wait` | They start again if a home's epoch differs in either round. | `core/probe`, `probe.go` |
| `count` and `top` | They go on to the shards that are new. | `sweep.go` |
| `scan`, `requeue` and `held` | They confirm the span, once for each request, before they go on to a part or end. | `walk.go` |
| A directed request that gets `Wide` | It runs again in its slot as an open one. | `wide.go` |

| Option | Verdict |
|---|---|
| Routes that change, as first designed | Not needed. Routes are made off the loop and shared, and only a few steps of a request need the present span. |
| A client sets `offers` on a pattern once it has had an offer, in place of tokens | It is safe, and needs no catalog. But a client's first take of a pattern would wait for a home that is down whenever it is sent twice. A token comes with the lookup of the space. |
| `Spans` to confirm a walk | A node whose catalog is behind cannot know whether its peers understand that call. A `Count` has the epoch too, and every release answers it. |
| The epoch in the answers to `Arrivals` | That is the target space's. The source's span is confirmed first instead. |
| A hint for `out` that lasts for ever | One shard that is down would stop all of that client's writes. It lapses after a second without an answer. |
| `Queue` for a span of one shard | Not built. After `--ordered`, blocked takers are in order only at each node. |

These times are medians on three nodes that share three cores with their client. The wide bag has 64 shards.

| Call | Narrow | Wide |
|---|--:|--:|
| `rdp` with no match | 0.2 ms | 1.4 ms |
| `inp` with no match | 0.7 ms | 1.1 ms |
| `count` | 0.16 ms | 0.7 ms |
| `scan` of an empty bag | 0.2 ms | 9.9 ms |
| `out`, then `in`; the same with a named `in` | 1.5 ms; 1.9 ms | 2.4 ms; 3.4 ms |
| `scan` of 6.4 million tuples | 0.33 s | 0.26 s |
| Taking those in batches, with one collector; with six | 0.92 s; 0.49 s | 1.00 s; 0.44 s |

Two things that were already there broke beside wide bags. The list of bags summed only some parts when a shard had over 32 bags. And an open take that met another request's record
under its name ran as a directed take on its first shard, since the home marks any such record as attempt 0's.

## Choosing a worker's shard

**The problem.** Keyed bags fill evenly, so "go to a shard with a quarter more jobs" was nearly oldest first. A wide bag fills a batch at a time. Workers left each batch for the next, larger one,
and its last jobs stayed behind. In a run of 40 s whose backlog was 4 to 6 s deep, some jobs of the first batch never started. The same rule also sent every worker to the fullest shard, and a home begins with a million jobs more than its parts.

**The design** is in `gateway/choice.go`. Leaders report a change of an eighth in their stock, or of their highest priority, through one waiting call (`Supply`). That replaces the polling of counts.
The highest priority comes first, and then a shard that has had jobs for twice as long as the others. Otherwise rendezvous hashing shares the workers out by weight. That replaces the rotas, and the favourite in all but large clusters.

Each row is one run of 40 s on three nodes and three cores: 30 machines of 32 slots, jobs of 300 ms, and a batch of 6,000 whenever fewer than 12,000 wait. One queue would give waits of 3.8 to 5.6 s.

| Chooser | p99 of the wait | Longest wait | Oldest job left |
|---|--:|--:|--:|
| The old one | 16.8 s | 37.9 s | 40.0 s |
| Weights alone | 8.8 s | 33.7 s | 36.4 s |
| The old rotas with ages ([patch](wide-routing-rotas.patch)) | 9.1 s | 9.5 s | 6.4 s |
| **Weights and ages,** in three runs | 8.5 s; 5.7 s; 5.7 s | 9.3 s; 9.3 s; 5.8 s | 8.2 s; 4.4 s; 4.5 s |

The price is locality while the backlog is only a few batches: 34 to 43% of those jobs came from a near shard, against 77% before.

With a deep bag, the old chooser gave 86% near jobs, and the new one 87%. Sending a loop home at its next request, and not at one in eight, made that 98%. A later rule kept a machine on any shard for 20 job lengths,
and that fell to 83%. So a loop now always follows a hint back to the shard that it left, and a tour passes over a shard that has claims. Together they gave 96%. Those runs wrote one urgent job a second. With four a second it is 68%, since each draws several machines.

Urgent jobs started within 0.09 to 0.12 s at the median, and 0.21 s at most. With 200 workers of one slot, 3 of 100 first waited for about a second: a shard with no claims granted them ahead to a worker that was busy elsewhere.
A wide or keyed bag's lone urgent job is now never granted ahead. When 864 jobs came to one shard of an empty bag, idle machines on all three nodes had started them within 32 ms.

| Option | Why it lost |
|---|---|
| The rotas with ages, and a far shard counted as its node's mean | Argued, not measured: every worker still moves at one threshold, so in a deep bag one node serves the whole fleet until it has caught up. |
| Drain every shard at the same relative rate | Argued: a batch decays by halves, so its last job waits about five times as long as in one queue. |
| The leader reports its oldest job's age | A new leader does not know it, and its shard would look young and get no workers. The gateway's "has had jobs since" outlasts leaders. |
| Shorter stripes for `out` | One batch is still atomic, and lands on one shard. |
| Equal times to drain, from the leaders' rates | Not tried. It would give a node without clients its share at once, but many gateways would steer by one late signal. |

**Speed was not measured on a quiet machine.** On three shared cores, the keyed campaign ran 2 to 9% faster with one or two requests a job, and from 9% slower to 1% faster through `Work`. In the default space, `Work` gave 149,000 to 177,000 jobs/s
against 150,000 to 213,000 before. A run varies by more than those differences. If spreading over all near shards proves to cost entries, give only a few of them weight at a time.

## What is left

- A node without clients gets work only once its shards hold twice what the others do. New servers rely on the advice that moves clients. `sim.TestServersThatJoinGetTheirShareOfAWideBagsJobs` moves them by hand.
- Tours, a pool's exploring and the collectors' rests are still mechanisms of their own.
- A machine that has just moved ignores a hint to overdue jobs, and the gateway then sets those aside for a quarter of a second.
- Every loop that asks while an urgent job waits is hinted there, though one would do. The rule for a lone urgent job has no test of its own.
- A probe starts again whenever its home's epoch changes, even for another bag. `WideBag.GrewAt` could spare that.
- A named claim goes to any shard, whatever the priorities.
- The large cluster's favourite is tested only in the gateway's own tests.
