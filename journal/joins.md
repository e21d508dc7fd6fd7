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

## Left

- The dip begins before any client moves, and the log's syncs fall by up to two thirds. Each new learner forces a checkpoint of all its leader's shards, which is the first suspect.
- The waits of over 5 s were not traced. One join of local nodes had no request over 1.5 s.
- In each run of 24 servers with parameters, some node stored almost nothing, and some node's replies took 250 to 590 ms. Neither was traced.
- The leaders of the parameters and the best score could be spared their share of the jobs.
