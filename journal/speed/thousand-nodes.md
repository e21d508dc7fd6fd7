# Why a thousand nodes were slow

A thousand nodes took 100 s to form, and did not hold 4,200 keyed jobs a second. Two hundred nodes with 1,024 shards on 12 cores showed the same. A build that
counted calls, messages and dials by kind, second by second, found the causes. The processor profile had shown only sockets and the scheduler.

Each row is one run on a busy machine, with 1,500 workers, jobs of 1.4 s and eight collectors, for 8 s from a cold start.

| Cause | Count | Remedy | Afterwards |
|---|---|---|---|
| A node that did not know all leaders half a second after it joined asked each shard's replicas. That slowed the elections further. | 37,000 dials, which is every pair | It asks one shard's replicas for all of them (`cluster/leaders.go`). | 4,600 dials |
| A gateway's first claim reserved a job on every shard, and gave all but a few back. | 90,000 reservations in 3 s | A pool asks four shards, near ones first, and more only while they have nothing (`gateway/explore.go`). | 9,000, the collectors' included |
| Those first jobs scattered the workers, who then stayed. | 95% of finishes far, and 2,600 reports on claims a second | The same. | 15%, and 330 |

The p99 of the wait fell from 790 to 45 ms, and the nodes' cores from 11.6 to 8.6. The second run had twice the jobs in stock, which also keeps workers near.
On 25 real machines a thousand nodes then formed in 12 s. Three of those seconds are the founder's wait for latecomers.

Three more causes showed under other loads.

| Cause | Count | Remedy |
|---|---|---|
| Each gateway kept a call on every shard, to hear of urgent jobs. A waiting call is pinged, and faster while the answers are late. | 81,000 calls, and up to 85,000 pings a second | Each watches a moving window, so that a shard has about four watchers (`gateway/urgency.go`). |
| The benchmark's loader wrote 5,000 jobs at a time, so each shard committed five. | 8,000 to 12,000 calls a second, for 33,000 jobs/s | It writes 50 for each shard. **This changes the load, not the product.** |
| It also counted every shard two or three times a second. | 2,000 calls a second, each with a round of heartbeats | It counts a full bag of 1,024 shards every 2 s. **So does this.** |

My first window moved one shard every 40 ms on each gateway. That was 2,000 new streams a second, and more than half of all messages. Now the whole cluster moves 200 a second.

Eight of the 200 nodes, four of them gateways, were frozen under 400 loops. The longest wait was 2.3 s, of which 2 s is a large cluster's patience with silence.

## Workers that scatter

With all that, a thousand real nodes still had a p99 of 754 ms at the peak, and did 18,000 jobs/s through `Work`. There a gateway leads one shard in a thousand, so its workers soon
go far. The favourite changed whenever another shard had a quarter more jobs, and a worker moved only for such a lead. So 200 workers ended up on 200 shards. Each finish was then a
round of consensus by itself, and each shard needed a report on its claim four times a second. My runs had missed it, because their gateways led five shards each.

In a large cluster, workers now join the favourite, which stays until another shard has four times its jobs (`gateway/stock.go`). Reports on claims over many shards are spaced, up to 2 s.

These runs have 300 nodes and 304 shards on 27 quiet cores, which is about the thousand's share of cores for a node. Each is one run, with 1,800 workers.

| Load | Build | Jobs/s | p99 of the wait, ms | Longest, ms |
|---|---|--:|--:|--:|
| `Work`, jobs of 30 ms, 15 s | Before (707e2fe), with a contended host | 16,100 | 893 | 3,490 |
| The same | After (d2c084d) | 29,500 | 219 | 705 |
| One request a job, jobs of 1.4 s, 25 s | After | 1,290 | 27 | 201 |

The last row is each node's share of the main job's peak. The `Work` runs filled the cores, and the second comes to 110,000 jobs/s on 100 such cores, with no network in between. So **150,000 is not shown.**
[real-machines.md](real-machines.md) has the runs on a thousand.

## Growing and shrinking under the fault check

`grow-and-shrink` adds four nodes at once and drains them at once, at times in a storm. Its first run broke the 5 s bound on lookups in a deep bag, with seven nodes, small thresholds,
and a load average of 50 on their 12 processors. With the same seed and free processors the slowest such lookup took 0.6 s, so I take that for starvation. Four more runs passed, three of them on two processors each.

## What is left

- **A cold start.** A collector's first `inp` on an empty bag must ask every shard, and claims wait behind its dials. Nearly all the slow requests of a short run are in its first two seconds.
- **A `count` and a final "none"** visit every shard, as their promises require. Collectors that poll an empty bag of 1,024 shards filled the 12 cores.
- **Collectors** cost about three reservations for each take, since a result wakes the waiting call of one gateway after another until it finds a taker. Letting a shard rest for a second after a declined
  reservation would not help: 24 gateways and 100 active shards would still make 2,400 a second.
- **A lone commit** is 16 messages, by the code: the append, the commit index, and two rounds of heartbeats, each to two followers and back. Slower heartbeats for mere tidying would save up to half. Not tried.
- **`shardline load`** sends 256 KiB at a time, so it has the cost that the benchmark's loader had. The size is part of a load's identity, so changing it needs care for loads that resume.
- Most jobs stay far, because the loader fills all shards and 32 gateways lead few of them. Gathering also needs a deep bag: a busy gateway empties a shard of 1,000 jobs in a fifth of a second.
