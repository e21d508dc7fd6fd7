# Servers that join, and 24 real servers

## The question for real machines

Does a default bag's rate grow in line from 3 servers to 24, and what do the p99 and a join cost there? One machine of 32 cores cannot say. Nine nodes and their load fill it, and they share one disk.
The smallest cluster that answers has the 24 servers, and enough other machines to saturate them.

A second question followed from the answer. Are 24 servers held back by the loops' windows, or by the two leaders that every job needs? Local nodes that wait for one machine's processors cannot tell those apart.

Two clusters were used, one after the other. Each had 24 servers of 4 cores and 10 load machines of 8, with TLS and round trips of 2 to 3 ms. Tunnels use the servers' cores, and their processors differ by up to twofold. Every figure is of one run.

## From 3 servers to 24

The load is `bench campaign --form work`, with 128 workers and 8 collectors for each server, and jobs that were loaded first.
On the first cluster, whole runs of 10 s were verified. They gave 407,000 and **1,830,000 jobs/s, which is 56% of linear.** The 24 servers were 33 to 87% busy.

With local nodes, a request carried 20 jobs on 24 nodes, and 110 to 150 on three. A loop shrank its window once replies took 20 ms more than twice its best. But every reply waits for the leaders of the parameters and of the best score, so all loops slowed down for those nodes.
The second cluster tested that. Its rates are the servers' own counts for 5 s, from 4 s after the start. **Those runs were ended before their audits.**

| Load | Servers | Jobs/s | Jobs a request | Mean reply, ms | Thousands of jobs/s on a node: least, median, most |
|---|--:|--:|--:|--:|---|
| As it was | 3 | 461,000 | 70 | 55 | 124, 136, 200 |
| | 24 | 3,100,000 | 86 | 77 | 1, 148, 237 |
| **The window shrinks only at 100 ms** | 3 | 498,000 | 129 | 104 | 137, 174, 186 |
| | 24 | 3,760,000; 3,900,000 | 126; 133 | 99; 100 | 16, 169, 277; 0, 183, 272 |
| The old window, with no parameter and no best score | 24 | 4,780,000 | 80 | 41 | 60, 224, 314 |

So both held it back. The new window gives 94% of linear in the steady state, against 84%. Some of the gap between the clusters is the start, and some may be their machines.
On one machine it changes little: 64 workers did 840,000 to 1,030,000 jobs/s against 850,000 to 1,060,000. Its cost is longer queues at a saturated server. In `bench overload --form work`, a light client's p99 was 53 and 55 ms against 35 and 57.
In the overload itself it was 18 and 20 ms against 12 and 22, but 142 against 20 in one run on a busy machine.

**The p99 misses its bound of two times.** With 500 workers for each server that hold one job of 250 ms, it went from 24 to 77 ms on the first cluster, and from 66 to 151 on the second.
In the second, one node stored 33,000 of the 45,000 jobs a second. That bag had only 2.5 million jobs. Its home keeps the first million, and workers go by stock, which is probably why.

## A join

On one machine, three saturated nodes that became nine gained only 1.6 times. The shards' loads showed that 7 of 64 had all the jobs. A stripe ended after 64 KiB, and a column block of 10,000 numbered jobs has about 200 bytes.
A stripe now counts tuples too.

All moves began at once, so a node now gives up one working shard in each plan. The two changes were measured only together, in one run each of `claims -cores 1 -workers 1000 -slots 12 -job-length 1ms -singly join`.
The gain rose from 1.58 to 2.14, the worst 2 s from 55 to 83%, and the busiest node fell from 1.30 to 1.03 times the mean. The nine nodes were then 79% busy, and shared one disk.

The runs below have both changes, with 42 million jobs and 1,150 workers on real servers.

| Copies | Thousands of jobs/s before | Then, every 2 s | Worst | Longest wait of a worker |
|---|--:|---|--:|--:|
| **Four at a time** | 610 | 404, 186, 406, 664, 854, 1122, 1140, 1587, 1712, 1732 | 30% | 7.1 s |
| [One, a chunk at a time](joins-one-copy-at-a-time.patch) | 660 | 349, 310, 1189, 1286, 889, 1042, 1144, 1446 | 47% | 6.4 s |
| The same, and clients move last | 600 | 474, 352, 439, 386, 498, 537, 839, 1102, 1753, 1811 | 59% | 3.6 s |

All were verified. **The gain is 2.8 times after 21 s, and the dip misses its bound of 90%.** The variants were not adopted: they miss too, single runs on such machines prove little, and they would slow copies between distant zones.

## The dip, traced

Three local nodes shared one core, and six that joined shared two, under 150 workers with 12 million jobs. Such small nodes magnify the dip. The kernel has no netem, so only `bench/zones` has a round trip.
A build that logged every checkpoint, compaction and change of members showed five causes.

1. **Each learner forced a checkpoint of all shards.** They ran back to back, and wrote results that a collector would have taken a moment later.
2. **Each small write lay over the whole store.** Keys are ordered by kind and then by shard, so one table with a shard's records and blocks spans all others. Twelve such tables make Pebble compact its top level, about 100 MB.
   The sweep after each deleted replica did the same. Compactions were an eighth to a fifth of an old node's time.
3. **Relief came last.** A new node helps only once it leads a shard and has clients. Two first moves in three replaced a follower, and the old leader then sent the next copy too.
   Clients waited 3 s for a steady node. The catalog was the quietest group and moved first, and its new leader began that wait again.
4. **Twelve copies ran at once.**
5. **The loops' windows magnify all of it.** Once replies take over 100 ms for any reason, windows shrink to 16 jobs, and each request carries a tenth as much.

Each row adds to the one before, and is one run on a busy machine. Rates are thousands of jobs/s.

| Build | Before | The seconds after the join | Worst |
|---|--:|---|--:|
| As it was | 110 | 100, 44, 16, 9, 9, 8, 6, 4, 50, 38, 68, 89, 105 | 4% |
| A checkpoint of one shard | 150 | 102, 33, 15, 10, 11, 10, 24, 19, 13, 26, 30, 94, 188 | 7% |
| Paced as a rebuild is | 120 | 121, 38, 20, 13, 8, 4, 2, 3, 7, 11, 16, 14, 17 | 2% |
| Narrow tables, sweeps put off, a pace that lasts, and some leaders first | 120 | 114, 86, 42, 29, 36, 81, 95, 122, 132, 131 | 24% |
| The pace by time, all leaders first, and the catalog last | 145 | 74, 33, 29, 22, 66, 194, 211, 222, 221, 267 | 15% |
| **Clients go to a node as soon as it leads** | 200 | 150, 77, 255, 358, 399, 326, 362, 374 | 39% |

So the first suspect was guilty, but curing it alone gained nothing. Pacing alone switched itself off, since the slowed node no longer counted as busy.

| Also tried | Outcome |
|---|---|
| Clients move at once, before their nodes lead | 18%, and six slow seconds. Every job then crosses a link in a small batch. |
| [A small window tolerates slower replies](joins-patient-windows.patch), by the square root of its size | 80% in the run above, but on a quiet machine its worst 2 s had 65% against 70% without. It lengthens the queues of an overload, and was not adopted. |
| One chunk for each round trip | Replaced before it ran on real machines. A million slots had made three real servers' turns so long that a shard of 25 MB would have taken half a minute. |

The pace now goes by time, and is never under 32 MiB/s for each sending node. **Its cost:** a busy cluster with 100 GB on each server may need most of an hour for what took minutes. That includes drains.
Real overloaded servers also sent away only 100 clients a second, because that went by the tick. It now goes by the clock.

### The outcome

These are three verified runs of f4b807be on 32 cores, with one core for each node and round trips of 2 ms. The host was contended in the first and third.

```sh
TMPDIR=/dev/shm taskset -c 9-31 go run ./bench/zones -nodes 3 -joiners 6 -node-cores 1 -stored-mib 0 -duration 45s -- --workers 576 --collectors 36 --jobs 36000000
```

| Figure | Runs | Target |
|---|---|---|
| Any worker's longest wait, s | 2.4, 1.2, 1.4 | 5: met |
| The worst 2 s, as a share of the old rate | 31, 14, 41% | 90%: **missed** |
| The same in the ten seconds before the join | 37, 65, 61% | |
| Seconds until the old rate is back | 8, 4, 4 | |
| The gain from 25 to 30 s | 2.0, 2.2, 2.4 | 2.6: **missed** |

The moves took 13 to 14 s. From 20 to 25 s, a window chosen afterwards, the gain was 2.7, 3.3 and 3.5. In the last two runs the bag was nearly empty by 30 s.
The dip that is left comes in the first seconds. The least pace of 32 MiB/s was chosen for servers of four cores, and is probably too much for one. Scaling it by the cores, or making only one copy for each new node
until its clients have come, would be the next things to try. The build from before these changes was not run at this size.

## Uneven nodes among 24

| Seen | Cause | Done |
|---|---|---|
| A local node stored nothing | Its share of the clients was the oldest connections, which were all idle loaders. | Those that move are drawn at random. |
| Another had 2 clients against 25 | Shares were rounded up, and the last node paid for all. | The remainder is spread. |
| A real node had no clients for 40 s | Its peers judged it slow, with round trips of 19 to 36 ms against 3. | Nothing: that is the design. The earlier runs kept no logs, but this is their likeliest cause. |
| One node had 43% of the finishes, in a bag of 2.5 million | Workers go by stock, and the home keeps its first million. It also gets the batches under way while the bag widens, which made 1.7 million with 48 loaders. For a second or two, the results' home stores everything too. | Nothing. |

The home's million follows from the promise that a modest bag keeps its order. Bounding the home's share of the workers was rejected on paper. The oldest jobs would wait longest, and at the end the home would have all the workers and not two fifths.
`bag set --wide` before the load avoids it, and at 100 million jobs it is 1%.

**On one machine, the p99 on 24 nodes is within twice that on three.** It was 12.4, 11.1 and 12.0 ms against 7.1, 6.8 and 7.9, with the home's million in place. One earlier run with `--wide` had 20.7 against 9.3.
The load is half that of the real servers above, and there is no round trip, so their miss stands until they are measured again.

```sh
TMPDIR=/dev/shm taskset -c 24-31 shardline bench campaign --nodes 24 --server-cpus 0-23 --workers 6000 --collectors 24 --jobs 2500000 --form reads --job-length 250ms --warm-up 3s --duration 8s
```

Three nodes had CPUs 0 to 2, 750 workers and three collectors.

## Left

- Nothing here reproduced the waits of 7 s as such. The first local run had eight seconds in which almost no job ended.
- The node whose replies took 250 to 590 ms was not identified. The leaders of the parameters and the best score could be spared their share of the jobs.
- A saturated cluster's rate swings by a third with no join at all. The swings recur about as often as checkpoints do, but were not profiled.
