# Followers apply off the loop

## The problem

With a million or three million slots on six servers of eight cores, a node's [one loop](../requests/one-loop.md) was full while a third to a half of its processors idled.

These are shares of the replicas' loop at 522e53ee, in profiles of all six servers on [separate machines](where-the-time-goes.md#the-method). Each column is one run, with a scrape of every node each second.

| Percent of the loop | A million slots, steady | Three million, booting | Now |
|---|--:|--:|---|
| Applying on followers | 26 | 32 | On another core |
| Applying on leaders | 21 | 24 | |
| Within those two: sweeping the bill's accounts | 1 | **21** | Gone |
| Within those two: the records for second copies | 9 | 5 | A third less |
| Serving calls | 11 | 10 | |
| Raft, its packets and starting the log's writes | 17 | 19 | |
| Walking claims for a scrape | **10** | 5 | Gone |
| Leases' checks and other ticks | 4 | Under 3 | |

## Small changes

Their gains are the shares above. They were not timed alone.

| Change | Cause |
|---|---|
| `store.FirstRecords` | Each post from new machines swept a few accounts, but the walk first listed every unsaved one behind them. That is quadratic in the machines that boot between two checkpoints, and fell on the bill's three nodes alone. No run on one machine had enough of them to show it. |
| `ListBags` | A scrape asked each leader for a whole inspection, which looks at 32,768 claims, and used nothing of that. With a scrape every 15 s it cost under 1%, so the measurement had made most of this load itself. |
| `secondcopy.Table` keeps the last bag's records | Each job cost four look-ups by string, and a new key. |

## The design

| Option | Most that it takes off the loop | Verdict |
|---|--:|---|
| Several loops, with the shards divided | All | Not built. Leaders share links, budgets, the log and the store's searches, and each of those would need locks or a second copy. |
| Fork and join within a turn | Two thirds of the followers' share | Not built. A turn averages under a millisecond and has few shards' entries, and every join would wait for the slowest core. |
| Consensus learns later what another core has applied | The followers' share | Not built. Checkpoints, snapshots, cuts and elections would all meet a new state. |
| **Consensus takes an entry for applied once it is in a backlog** | The followers' share | Chosen. Consensus is unchanged, and a replica catches up before it is saved, leads or closes. |

[An earlier verdict](unpacking-ahead.md#options) was that the store would need locks, and that the simulation could not interleave them. Neither holds.

- **A lent shard gets a stand-in for its engine** (`store/loan.go`), which counts from zero and has its own view of the disk. So new code in the store cannot race by default. It can write a field that is never merged, and with small thresholds that panics.
- **The loop recalls a batch** before a tick, a callback of the store, or anything that names a lent shard. It waits for one entry at most, and the rest stays in the backlog.
- **A batch is ordinary work off the loop,** so the simulation runs it after any delay, or after its recall. It cannot stop one half-way. Only the race check and the fault check do that.
- **One core is enough,** since followers are under half of a loop. Past 1 MiB of backlog the loop applies entries itself, so a starved core costs no more than before.
- **Cold entries are fetched before they enter a backlog,** so catching up does not wait for the disk. A shard that has an index stays on the loop.

## What it gains by itself

Three nodes ran on a quiet machine of 32 cores, with the load on 14 others. Both sides are 5d274d81 without the compiler's profile, and one has `coresForFollowers` out of reach. They alternated, and each cell has its three runs in order. All campaigns were verified. The fleet's verdict was not kept.

| `bench`, and the nodes' cores | Figure | On the loop | Off the loop |
|---|---|---|---|
| `fleet --slots 250000 --job-length 1s --longest-job 3s --second-copies --tls=false`, 18 | The busiest loop, % | 87; 95; 91 | **68; 71; 67** |
| | The mean loop, % | 81; 88; 85 | 59; 65; 59 |
| | Server µs a job | 26.1; 26.2; 25.4 | 24.8; 26.9; 24.1 |
| `campaign --form work --keyed --jobs 1000000 --workers 64`, 18 | Thousand jobs/s | 389; 828; 839 | 901; 897; 900 |
| The same, 12 | | 598; 853; 830 | 910; 953; 953 |
| `campaign --workers 6000 --form reads --job-length 14ms`, 12 | | 195; 194; 180 | 201; 189; 198 |

So a fleet's loop has a quarter less to do, for the same processor time. `Work` gains 8 to 13%, leaving out the first run, which met a busier host. Single requests are unchanged. A node with under four cores does not use this.

With three million slots on six separate servers, 412cd032 had all of this page's changes, among others. In steady work its loops were 39 to 54% busy, and a third as much again ran beside them.

## The home shard

Nothing was built for it. With 15 million jobs, the home's node had 25% more claims than the mean, but its loop took only 7% more time, since it follows as many shards as the others. Stolen time set the nodes further apart than that.
So giving that node fewer leaders could gain little, and [dealing jobs out](../wide/dealing-jobs.md) is still not worth the promise that it would cost. A bag of under a million jobs still has one leader, which gains nothing from this change. That case was not measured on separate machines.

## What I got wrong

- I expected applying to be the dear part of the boot. A fifth of the loop was one walk that nobody had suspected, and only a profile at full size showed it.
- A deferred entry was first weighed by its bytes, so a short entry of many columns counted as a small request. Gateways would have kept a load to a trickle. It is now weighed once it has been applied.
- Any node with three threads first used the extra core. Where four nodes shared three cores, their loops waited 2 to 5% of the time, and up to 38 ms at once, for a batch that had lost its core. A node now needs four cores of its own.
- I first switched it on for half of the nodes of every simulation. No promise broke, but that reshuffled all seeds, and three tests failed that need a rare event or a close bound: `TestLostRunsAreStopped`, `TestSickFleet`, and `TestRatesAndTags` at seed 52, where 187 jobs started instead of 190. On 150 further seeds that last test passed both ways. Those tests now run as they did, and this has a test of its own.

## Checks

The fault check's short form did not pass on six busy cores. Its cluster with small thresholds answered later than 5 s in three of four runs with this change, and in two of three without. Mostly, large `out`s queued for a window of one call. It passed the one time that it had the cores to itself, with a longest stall of 4.9 s. A second cluster was late once, beside a compiler. No other promise broke.

Nodes with the race detector and small thresholds went through 44 faults of the fault check with no report. Before that, it found [an older race](../bugs/3499-spill-changes-a-record-under-a-checkpoint.md).

## What stands in the way

In steady work, the gateway's loop is now as busy as the replicas'. Both are flat: no part of the replicas' is over a quarter, and allocation is 14% within them all.

The loops are fullest after the bag is empty, at 57 to 92% with three million slots at 412cd032. There the surveys for stragglers take 18%, and counts about a fifth with their rounds of heartbeats. Each leaving worker counts the bag, which asks all 64 shards. A gateway could let equal counts share a sweep, which was not built.
