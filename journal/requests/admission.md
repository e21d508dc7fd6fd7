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
A window only delays and reorders calls, as a lost connection already may. The one new decision is to give a first copy up without the log, which `models/admission.pml` checks and the simulation's flood audits.

## What each change gained

| Change | Without it | With it |
|---|---|---|
| Windows, at 2.5 times the capacity on one core, together with [the changes to liveness](../cluster/silent-nodes.md) | No jobs for seconds, and 277 elections | 44 to 70% of the capacity, a longest pause of 0.5 s and no election |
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

## The targets with windows alone

These are of a minute's overload, on a machine of 32 cores that ran nothing else. Single calls had 61 to 81% of the peak, plain ones 53 to 65%, and those with time-outs 42%.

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

## Takes wait in the library

**The problem.** With 300,000 takes open, a job cost the nodes about half as much again. In profiles of both stages, 5 µs more went into collections, 4 into checkpoints of the slots' records, and 2 into looking those up.
Each open take has a slot, and every replica keeps a record for each slot that was used. So the rate stayed low even after the load had fallen.

| Option | Why or why not |
|---|---|
| Cheaper records and checkpoints | It leaves the gateway's backlog, its refusals, and the cost of time-outs. Not built. |
| A fixed limit of takes for each client | It would cap a distant client's rate, and wake a crowd slowly. Not built. |
| Credit from the node for all requests | It needs notices, since a parked take is never answered, and a blocked take could hold up the `out` that it waits for. Not built. |
| **A limit for equal takes, while replies say that they were held back** | Chosen (`session/throttle.go`). Equal takes stand for each other, so a parked one holds up nothing, and one bit in a reply is enough. |

The bit is set if a take waited for room for longer than for its shard, which needs no guess at a usual delay. Python has no such limit, since it met the target without one.

These are runs of `bench overload --duration 30s` on an idle machine, three at a time, each with three cores for its nodes and seven for its load. The light users now have a process of their own.
All were verified, with no refusal, and with no election but for the killed node's. The peak itself varied from 36,000 to 53,000 jobs/s for single calls.

| Form | Share of the peak at 2 times, % | At 10 times | Light user's p99, ms |
|---|--:|--:|--:|
| Single calls | 117 | 106, 107 | 197 to 213 |
| The same, with a node killed | | 131 | 196 |
| Time-outs | 91 | **74, 79** | 209, **251, 283** |
| Plain | **57** | **80** | 127, 177 |
| `Work`, with its new loop | 162 | 135 | 124, 188 |

**Plain calls and time-outs at ten times still miss 90%.** The load may be the limit there: it keeps 300,000 goroutines, or starts 500,000 a second. That is a guess, since those runs kept no figures of its cores.
On the busy machine plain calls had 79 and 96%, with the nodes' cores full in the second.
**The tails 2 s after the backlog are missed too.** The p99 was 0.8 to 2.5 times its earlier figure, and at most 30 ms but for `Work`. It was not traced.

### What each rule gains alone

| Without | Runs | Verdict |
|---|---|---|
| New calls passing once the oldest has timed out | Time-outs had 104 and 79%, against 91, 74 and 79. | Deleted. The library knows the deadlines, and does this better. [The patch](admission-newest-first.patch) brings it back. |
| A least window of 1,536 for all gateways together | Single calls had 102, 117 and 122%, and plain ones 67%. A fleet that filled one core did 54,000 and 60,500 jobs/s, against 54,000 and 57,500. | Deleted. The least window is 128 for each gateway. |
| More time for a peer that sends pulses | No election in five overloads: single calls, `Work` at 50 times, two fleets on one core, and bug 505's case. | No gain shown, but kept until it has been measured at a million slots, where turns are longest. It makes a hung node cost 2.5 s and not 0.5. |
| Receipts | No difference with 4,000 machines on one core. With 10,000 there were 189,000 dials against 129,000, and neither run ended in 70 s. | Kept. `models/receipts.pml` shows a held client leaving without them. |

That last load also shows a storm of dials at boot, probably of handshakes that are given up. Keeping a slow handshake open while the next address is tried might end it.

### Two tests that had been eased

- **The benchmark shed a refused take.** That hid a fault: a program of plain calls failed with `overloaded` at twice the capacity. Takes now wait in the library, and the benchmark fails on any refusal.
- **The simulation's floods no longer piled up, and accepted `overloaded`.** Refusing a flood that fills the share is right. But the change also hid that other clients were refused, since their part of the share was divided among idle connections too.
  Now only heavy clients count, and each may have a whole equal part. Floods pile up again, within one client's slots, and only then may their takes be refused.

## No largest window

The largest window capped the rate while syncs were slow, and [is gone](../open/171-five-replicas-break-the-bound.md#the-short-form-failed-in-the-same-way).
These single runs of `bench overload --factor 10 --duration 8s` looked for a cost of that change. The nodes and their load shared seven cores of a busy machine, so the capacity varied by a quarter,
and the plain load offered only 1.3 to 1.6 times of it. They show no cost, but say nothing about the targets. All were verified, with no unplanned election.

| Form | Jobs/s before | After | Light user's p99 before, ms | After |
|---|--:|--:|--:|--:|
| Plain | 69,179 | 69,953 | 74 | 62 |
| Time-outs | 42,187 | 51,830 | 75 | 67 |

Three alternated runs of 20 s then compared 769e7f42 with e957220a, which differ in much else too. Three clusters ran at once, as above, and the host was contended in every run. All were verified, with no unplanned election.
The load reached only 1.1 to 1.3 times the capacity for plain calls, and at most four times for the others. Plain calls may have become worse.

| Form | Share of the peak before, % | After | Light user's p99 before, ms | After |
|---|--:|--:|--:|--:|
| Plain | 98; 90; 93 | 77; 93; 79 | 114; 122; 91 | 142; 138; 135 |
| Time-outs | 77; 81; 41 | 72; 103; 106 | 177; 268; 336 | 187; 164; 309 |
| Calls | 172; 83; 123 | 147; 167; 126 | 160; 725; 119 | 221; 125; 173 |

## A steady overload

**The benchmark was wrong.** One goroutine began all jobs, and in a full process it got a turn every few seconds. So the nodes had bursts with pauses between them, and time-outs never came at ten times the capacity.
Now a caller that ends a job begins the next that is due. The figures above for plain calls, single calls and time-outs cannot be compared with these.

These are runs of `bench overload --duration 15s`, three at a time on 32 cores, each with two cores for its nodes and six for its load. All were verified, with no unplanned election.

| At ten times the capacity: share of the peak, and a light user's p99 | No limit on takes | The library's limit | A limit from 64 open requests on |
|---|---|---|---|
| Single calls | 45%, 1,778 ms | 117%, 293 ms | 125%, 291 ms |
| Plain calls, two runs | 80 and 83%, 262 and 195 ms | 91 and 89%, 222 and 177 ms | 84 and 97%, 212 and 176 ms |
| Time-outs | 16%, 2,064 ms | 33%, 807 ms | 45%, 157 ms |

**So the library's limit stays.** The last column was not taken, since it would change the order of blocked takes where nothing is overloaded.
It did show that bursts were passing the limit: one reply that had not been held back ended it, and each time-out raised it. Now it outlasts the last held reply by 2 s, and errors leave it alone.
At twice the capacity on four cores, time-outs then went from 12% to 44%, in one run each.

The next runs have that change, and eight cores for each load. In those with a star, the host withheld over a third of the processors' time, and the peak moved by up to four times within a run.

| Form | Times the capacity | Share of the peak | A light user's p99, ms | In another space | The first's p99 before and after, ms |
|---|--:|--:|--:|--:|--:|
| `Work`* | 10 | 206% | 201 | 98 | 159; 213 |
| Plain* | 2 | **87%** | 210 | 103 | 29; 49 |
| Plain* | 10 | **77%** | 159 | 102 | 44; 19 |
| Time-outs* | 2 | **84%** | **301** | 90 | 51; 14 |
| Time-outs* | 10 | **46%** | 127 | 122 | 26; 248 |
| Plain, with a node killed | 10 | 112%, or 109% of the rest's | 170 | 119 | 21; 31 |
| Single calls, with a node killed* | 10 | 95% | **322** | 201 | 63; 9 |

**Time-outs** fill the load's own processors: 5.3 to 5.6 of its six cores, while the nodes had time to spare once the limit held. A take that waits in the library still costs a goroutine, a timer and a wake-up.

**Plain calls, and the tails afterwards.** The first burst passes whole, before any reply can say that it was held back. Every replica then keeps a record for each of up to 300,000 slots.
In profiles, collections went from under 3% of the nodes' time to 7%, checkpoints to 5%, and making and finding records from 6% to 11%. Without a contended host, a light user's p99 afterwards was 1.2 to 1.5 times its earlier one.
Some of that is no effect of the overload: a run with `--factor 0.3` ended with 76% of its first peak, and 1.15 times its first p99. The first five seconds of a new cluster flatter the peak.

**Shares.** Two spaces with the shares 3 and 1 got 2.06 to 1 at twice the capacity, and 2.15 to 1 at ten times (`--form shares`).
Each window divides by shares only while both spaces wait there. The larger space's callers probably gather at the slowest windows, which was not traced.

**Large tuples.** Beside 16 outs of 1 MiB, small requests had 6.4, 8.7 and 9.3 times their own p99, and the writer 117 to 129 MiB/s.

**A rehearsal's refusals came from the claims' share.** See [the accounts of memory](memory-accounts.md#the-claims-of-a-large-fleet). Renewals waited up to 33 s behind new claims there, and now go with the endings.

## Not done

- **Some greedy loads on a large bag are far slower than in 0.3,** for [two reasons](../storage/columns.md#what-searches-by-range-lost). In single runs of 2 s of `bench/greedy`, tops went from 190 a second to under 3, probes from 42,000 to 500,
  and scans from 1,030 to 450. Beside the scans, the p99 of small requests went from 33 to 131 ms.
- **Servers that join.** One small run on the busy machine kept 72% in its worst 2 s (`bench fleet --slots 60000 --job-length 1s --node-cores 2 --join 6`). All nine nodes shared four cores, which were full just then, so it needs a run at full size.
- **A frozen leader** still costs its own clients 0.7 s and more: 0.96 s in one small run. [Impatient clients](../cluster/silent-nodes.md#clients-built-and-taken-out-again) failed before there were receipts. With a receipt after 0.1 s they might be safe.
- **A crowd of TLS clients** still costs the others what [crowds.md](../cluster/crowds.md) says.
- Heartbeats and Raft come first only because the windows keep turns short. They share the peers' connections with calls.
