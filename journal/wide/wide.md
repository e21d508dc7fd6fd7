# One bag on many nodes

Three targets had been missed: a claim p99 of 25 ms with 60,000 workers, growth to 24 servers, and 1,000 processes with
workers on all of them. All runs used virtual machines joined by tunnels; [real-machines.md](../speed/real-machines.md) has the final
ones. Each figure here is one run, and times are in ms. Several builds were local edits on the way to the commits named.

## Where a claim's time went

On 8 servers at 40,000 jobs/s, no core was full. But a round trip, 1.1 ms when idle, took about 3 ms under load, and an open
claim needed six: to the gateway, to a leader for a reservation, that leader's barrier, the offer's return through the client,
to the leader again, and the commit. A hint would have saved three, but it lasted 100 ms and a worker claimed every 1.5 s.

| Step, on 8 servers | Claim p50 / p99 / p99.9 |
|---|---|
| Before (7e20b81) | 24.8 / 72 / 168 |
| Claims go to shards that the gateway's node leads; a claim's hint may be of any age | 9.3 / 33 / 101, and 8.8 / 39 / 132 |
| The gateway polls its own shards' stock; leaders of a keyed bag are placed by counting | 6.8 / 26 / 97, and 6.8 / 25 / 76 |
| The same with `GOGC=400` on the servers (dropped) | 7.5 / 27 / 158 |
| Workers keep to one shard; checkpoints are staggered (a 45 s run; the others 25 or 30) | 6.8 / **19** / 31 |

**Near shards** (`gateway/supply.go`). Leaders report their stock with each claim. Rejected on paper: "own shards until they
are dry". Nodes lead unequal numbers of shards, so some would hover at empty and pay a logged miss at every top-up. Comparing
stocks lets all run low together.

**Old hints.** A hint was short-lived because an attempt on a dead shard must wait for it. Now the gateway judges the hint, by
whether that shard answered in the last 100 ms. It may pass over the attempt only on a request's first copy (`fresh`), since
then no other gateway has been asked to make it. It is for claims alone: an `inp` could be answered "none" while its cancel,
which still carries the skipped attempt, was on its way. The Spin model does not cover this step; the simulation does.
Rejected: letting the gateway attempt without the client's knowledge, as a retry could then take a second job.

**Leaders chased noise.** 44 to 62 moved in a run, and nodes ended up with 5 to 10 each. A keyed bag's load follows the
workers, not the shard, so only a shard with four times the background load is now moved by load. That left 9 to 23.

**The tail was checkpoints, not garbage collection,** which was my guess, as it ran for 20 to 30 ms every second. A timeline
of slow claims showed bursts at 11, 14.5, 22 and 29 s instead. Nodes with equal loads checkpointed together, and each worker
left a request record on all 8 of its gateway's shards. The two remedies were measured together.

**Fewer, larger turns did not help.** On 6 servers, a least gap of 0, 0.4 and 0.9 ms between turns gave a p99 of 30, 31 and 31.
It saved a tenth of the packets. Most are the clients', and cannot be merged.

## What limited 24 servers

| 24 servers and 24 load machines | Workers a server | Jobs/s |
|---|---|---|
| Earlier (f212165, 12 load machines) | 2,000 | 239,585 |
| Near claims, keep-best dropped at the gateway, a larger loader (613b2f3) | 2,000 | 372,669 |
| The same | 4,000 | 442,009 |
| The same | 8,000 | 327,866 |
| Finishes wait 400 ms for the best tuple, not 100 | 3,000 | 397,948 |
| The same, and at least 2 ms between writes to peers (dropped) | 3,000 | 425,388 |
| No such gap, but each load machine is given one server's address | 3,000 | **601,203** |

- **The loader** was one process with 8 streams of 5,000 jobs. At a latency of 170 ms that is 235,000 jobs/s, just what had been
  measured. It now grows with `--parts`. This cause is inferred: no run changed the loader alone.
- **A cliff.** With 8,000 workers a server, the shared read of the best tuple outlasted its 100 ms, so finishes went whole
  through that shard. They took 430 ms, and the tunnels dropped packets.
- **The tunnels.** Servers had over a core and a half to spare, and leaders and replicas were even. But a load machine's tunnel
  sent 112,000 segments a second for 15,500 jobs when it talked to 24 servers, and 68,000 for 15,000 jobs with three. It
  batches for each destination, and so did worse as the cluster grew. The last row avoids that.

## 1,000 processes

**Redirects.** Beyond 128 members only some are gateways, and the others send clients there (`cluster/gateways.go`). Rejected on
paper: asking near shards first and widening slowly, as an empty bag must still be watched on every shard from every gateway, and
keyed reads go everywhere; and relays, which bound the connections but not the streams. HTTP callers are not redirected.

That ended the collapse, but a harder load found another. All rows have 2,000 workers that were given all 1,000 addresses.

| Build | Collectors | Jobs/s | Elections | Slowest |
|---|---|---|---|---|
| Redirects | 8 | 12,778, held back by the collectors | 343 | 3,359 |
| The same, and a machine destroyed | 32 | 2,390 | 2,081 | 17,039 |
| Four times the patience with silences; no fault | 32 | 2,128 | not reported | 26,870 |
| That, with idle streams pinged a quarter as often, and 64 shards asked at a time | 32 | 25,511 | 9 | 3,375 |

**My wrong guess** was that time-outs fed on themselves. The tunnels were simply full, at 99% of a core. An open `inp` that lasts
a tick starts a probe, each probe asked all 1,024 shards at once, and slower workers left collectors more to probe for. Now a
probe asks 64 at a time and stops at the first match (`gateway/fan.go`). The patience was kept, and not measured apart again.
It costs time: such a cluster notices a silent machine after 2 s. The slowest request of a cold cluster, about 3 s, is probably
the gateways' first dials.
