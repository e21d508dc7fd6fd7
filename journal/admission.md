# Work waits before the log

## The problem

Release 0.3 bounded only the bytes of written tuples. Claims, reads and cancels went straight to their leader, whose turns grew to 350 ms.
At twice the capacity, three nodes did no jobs for a time and held 22 elections. A node that stopped reading a client also stopped reading its pings, so
the client hung up and sent everything again, while the node later ran the dead connection's requests.

Unless a figure says otherwise, it is one run of `shardline bench overload` with the nodes on one or two cores of a busy machine. There the capacity itself moved by a third within one run, so only large differences count.

## Options

| Option | Why or why not |
|---|---|
| Stop reading sooner | It was the cause of the reconnections, and endings wait behind new claims in a socket. It stays as the last bound on memory. |
| Queue at the leader | The leader would decode and keep the whole backlog, on the one loop that is short. Not built. |
| Refuse the surplus | Plain calls of existing programs would fail where they used to wait. Not built. |
| A window for each shard | A node that leads 21 shards would get 21 times as much. Only a late shard gets its own. |
| **A window for each gateway and leading node** | Chosen. The backlog spreads over the gateways, giving up is free there, and no client has to change. |

Blocked takes are never answered, so answers alone cannot empty a window. A fence does that. It is a `Standby` with an impossible slot, which a leader of 0.3 answers too, so windows need no cluster version.
No model was written: a window only delays and reorders calls, as a lost connection already may. The one new decision is to give a first copy up without the log, and the simulation's flood audits that.

## What each change gained

| Change | Without it | With it |
|---|---|---|
| Windows, at 2.5 times the capacity on one core, together with [the changes to liveness](silent-nodes.md) | No jobs for seconds, and 277 elections | 44 to 70% of the capacity, a longest pause of 0.5 s and no election |
| Bulk keeps to its floor while the node has small requests. One client has 16 outs of 1 MiB in flight; three runs. | Small requests have a p99 of 46 to 69 ms, which is 10 to 15 times their own. 166 to 184 MiB/s. | 14 to 18 ms, or 2.5 to 4.3 times. 144 to 174 MiB/s. Release 0.3 had 58 to 88 ms, and 190 to 207 MiB/s. |
| The newest call goes first after the oldest has timed out | 21,400 of 39,300 claims were released unused | 250 of 14,200. **The rate did not clearly rise:** 31, 38 and 68% of the capacity before, and 28, 56 and 61% after. |
| Windows under small thresholds, with five replicas on six cores; two runs | Longest stalls of 10.4 and 15.4 s | 8.8 and 9.4 s with windows from 128, and 6.5 and 6.9 s from 32 |

## What went wrong

- **Claims were lost.** A client that changed nodes had won claims whose answers it never read. Its old node called it dead, and its retries waited at the new one for longer than a lease. Release 0.3 had no such queue.
  Sending retries oldest first was not enough. Counting a hang-up at an overloaded node as a move worked, but kept a dead worker's jobs for six leases, and was undone. Now the new node's heartbeats name the clients whose retries it holds back.
- **Open probes took 6 to 10 s.** A gateway's shared calls all had one turn, and a probe that is slow meets a moving leader and starts again. They now pass the windows, since their places bound them. With a larger least window as well, the longest stall of one seed fell from 6.5 to 2.8 s.
- **I first blamed the tests' windows of two calls** for those stalls, and widened them. That only hid the bug, so they are tiny again.
- **Windows shrank for long turns that calls had not caused,** as when other programs starve a node. A leader now reports only 100 µs of a turn for each call in it. With the tiny windows, one seed's longest stall fell from 4.1 to 1.9 s, in runs side by side.
- **A heap for each client's calls** took 6% of the nodes' time, in cache misses. A slice that is sorted only after a reconnection replaced it.
- **A full share of memory refused clients that had little in it.** The simulation's flood found that. A client under half of an equal part is now let in.

## The targets

[The manual](../docs/performance.md#overload) has the figures of a minute's overload, on a machine of 32 cores that ran nothing else.

| Target | Result |
|---|---|
| 90% of the peak | Met from Python, over HTTP, and through `Work` at twice the slots. **Missed** through `Work` at ten times, with single calls, and with time-outs. |
| No election or lost claim | Met |
| 90% of what the rest can do after a node dies | **Missed:** 77%. The two nodes that were left could do as much as the three, since they had the same cores. |
| The usual tails 2 s after the backlog | Met in four runs of nine. The others had 1.5 to 2.6 times their earlier p99, which was not traced. |
| A light user's p99 within 250 ms | Met beside `Work`, Python and HTTP. **Missed** beside single calls in the same space, and beside time-outs. |
| Small requests within 10 times their own p99 beside large tuples | Met in two runs of three: 8.3, 9.3 and 10.7 times, where 0.3 had 38 to 116. **The writer lost about 40%:** 144 to 190 MiB/s, against 259 to 356. |

A run of `--form plain` at twice the capacity had 65%, but ended unverified. An `in` got `overloaded`, as the manual allows, and the benchmark accepts that only from a claim.

Three earlier runs of single calls, for 20 s at ten times the capacity, alternated with release 0.3 on a contended host. They had 84 to 88% and no election.
Release 0.3 had 81% with 163 elections, a hang, and 13% with 1,057, and its light user's p99 was 2.9 to 34 s. In three others it had 56, 82 and 88%. So in a short overload 0.3 may do as many jobs.

| Without overload; three alternating runs, jobs/s | 0.3 | Now |
|---|---|---|
| 6,000 workers with jobs of 34 ms | 112,950; 132,157; 123,345 | 127,705; 130,580; 128,123 |
| 64 loops, flat out | 395,710; 550,425; 476,813 | 513,696; 543,445; 470,896 |

The traces below are from the busy machine.

**Single calls.** Taking in 300,000 requests uses the nodes' processors for the first seconds, and their heaps then cost more to collect. Each open call also has a slot of its own, whose record every replica keeps, so look-ups miss the cache.
The light users share a process with those 300,000 goroutines, which probably adds to their times.

**Time-outs.** A request that is read, cancelled and answered costs a gateway several microseconds, on the cores that the leader needs too. At twice the capacity, 47,000 of those came each second. Only the library can hold them back for nothing.

**`Work`.** Once replies take over 100 ms, the loop shrinks its stock, and slots then claim and finish alone. In 4 s there were 89,000 single claims, 178,000 single finishes and 11,000 batches.
One run did 83,000 jobs/s where 0.3 did 61,000. Letting the loop ask while slots wait alone gave 61% against 60, and [a stock as deep as its slots](admission-deeper-loop.patch) on top of that 38%.
The likely remedy is a loop whose slots never make a request of their own.

## Not done

- Memory still has a share for each use, and not one pool.
- Heartbeats and Raft come first only because the windows keep turns short. They share the peers' connections with calls.
- A space has no weight or quota.
