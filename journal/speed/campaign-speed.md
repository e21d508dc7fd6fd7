# Making the campaign faster

Method: 6,000 workers, three nodes on 12 CPUs and the load on 12 others, 5 s runs, old and new in turn, three times. The test machines
differed by up to a third from one sitting to the next, so only figures in one row compare. Profiles came from a second, busy machine,
so only their proportions count.

## The bottleneck

The baseline used 6.4 of its 12 cores, about 2.2 per node, and the loop of the node that led the job shard was always busy: about
19 µs a job. I had estimated 6. The profile was flat. No function had a tenth of the time, and the top entries were `memmove` and map
probes. The cluster allocated about 27 KB for each job of 700 bytes. With 6,000 requests in flight, nearly everything that the loop touches
was last touched by another core or long ago, so it waits for memory, and my estimate had assumed warm caches.

## What was tried

| Change | Before | After | Kept |
|---|---|---|---|
| Huge pages for the heap (`f2ec4d5`; on an 8-core machine, two runs) | 26,846; 28,115 | 33,997; 29,575 | yes |
| That, and the gateway on a second core, joined with the shards after every turn; a finish's remote effects stay encoded; the leader applies the commands that it has decoded (`1cd69d9`) | 53,153; 56,133; 53,936 | 71,674; 77,064; 73,893 | the join was removed |
| The two halves run freely; equal reads of one turn share a call (`c8b3870`) | 59,721; 65,120; 73,481 | 70,941; 78,658; 78,192 | yes |
| Request records and claims are fetched 32 at a time, so their cache misses overlap; the last bag is remembered | 54,152; 63,959; 61,386 | 65,122; 65,481; 64,983 | yes |

Three more cuts went in without a comparison of their own: a keep-best that loses to the same tuple is not looked up again, the groups of
recently used patterns last a second and not a tick, and a bag's claims are counted in constant time. After them these settings were
tried, as switches in one build that was not kept:

| Setting | 6,000 workers | 64 workers |
|---|---|---|
| None | 76,580; 87,778; 95,535 | 11,650; 11,902; 11,895 |
| The loop locked to its thread | 93,281; 86,190; 98,424 | |
| A checkpoint every 200 MiB of log, not 64 | 90,395; 92,013; 99,444 | |
| `GOGC=400` | 61,344; 90,140; 90,507 | |
| Eight small entries in flight, not two | 91,167; 99,969; 91,886 | 12,744; 13,021; 13,071 |
| One small entry in flight | | 11,364; 11,735; 11,400 |

Only the eight entries at 64 workers lie outside the spread of the plain runs, so that was the one change made then.

Sending large peer messages without a copy, with the rarer checkpoints, came last: 65,919; 58,856; 84,706 before and 73,436; 86,028; 82,787
after. The host was busy during the first two rounds, so this shows no gain. It was kept because it does strictly less work.

Huge pages were tried again on the final code, because their first touch was seen to lengthen turns. Without them the campaign ran at 90,486,
95,966 and 92,487, and with them at 99,737, 90,491 and 96,069. At 4,000 jobs/s the p99 of a finish was 5.9 to 8.1 ms without and 5.6 to 6.2 ms with.
They stay, on thin evidence.

## Open takes from a nearly empty bag

They ran at 0.38 of the directed rate: an `out` commits, a barrier confirms the leader, the offer goes to the client, and the take commits, where a
directed take rides in the `out`'s own entry. Skipping the barrier just after a commit gave 0.45 to 0.48. The rest is the second commit, which the
protocol needs.

## Through a gateway, or straight to the leader

One worker doing `single` was pointed at each node in turn. On the leader it made 975, 1,088 and 962 operations a second, and on the other two
660 to 858. PostgreSQL made 614, 840 and 807 in the same rounds. So a client that moved to its leader would gain a quarter. It was not built: a
campaign's worker uses three or four shards with different leaders, and 6,000 workers on one node would lose more in socket work than they saved.

## Wrong guesses

- I expected the disk to matter. With the data in memory-backed files the rate was the same (64,474 to 69,577 against 64,983 to 65,481).
- I expected freeing the two halves from their join to fill the idle cores. It gave 7 to 20%, because the back alone was then 90% busy.
- I expected fewer, larger entries to help a small campaign. They only add waiting.

## Always two goroutines?

A lone request would pay for two more wake-ups. So the halves split only while together they keep three quarters of a core busy, and
the simulation always runs them on one goroutine.

## The second round

The first round ended at 2.5 to 2.7 times Valkey, and blamed the loop of the job shard's leader. Its plan was to apply other shards' entries on another core.
Measuring first showed that this would not have been enough: that loop was 73 to 78% busy, the servers' CPUs were a quarter idle, and 20 of them were no faster
than 12 (88,903 jobs/s; 92,421 on 12 with the data in memory). Nothing was full. Work moved in waves, a commit took 15 to 19 ms, and every stage waited for the
one before. So the aim became shorter stages and less work in each, and that plan was not built.

A job cost about 69 µs of server CPU: 25 in socket calls, 16 in the loops, 7 in checking requests, and the rest spread thin. The cluster allocated 19 KB for it,
two thirds of that in copies of its 506 bytes of results.

| Change | Evidence |
|---|---|
| A keep-best that loses is dropped at the gateway, after one shared read (51f44c9) | Keyed: 57,848; 64,604; 73,052 jobs/s before, 78,531; 79,285; 88,589 after, with the changes of [wake-ups](wake-ups.md). Plain, without and with it: 77,478; 90,201; 94,345 and 82,096; 91,096; 102,179 |
| Runs of like tuples are checked without being decoded (c738daf) | Checking a job's results had cost 1.9 µs. Not timed alone |
| Results travel compressed, and the halves stay split between waves (66dad74) | 123,946; 89,368; 104,950 before and 118,461; 108,002; 106,689 after, on a shared machine: within the noise |
| Slots and claims in a table whose misses overlap (2862b68) | A Go map took its misses one after another. Applying `single` fell from 3.25 to 2.25 s in equal profiles |
| Entries and apply slices of 64 KiB, 32 in flight (db1b501) | 95,641 and 103,497 before, 100,525 and 109,813 after |
| Two socket readers and writers, not four (db1b501) | The same two before; 101,480 and 110,276 after |
| A profile for the compiler | 96,556; 105,151; 102,660; 107,859 without, 111,933; 101,588; 109,930; 115,015 with |

The two rows of db1b501 leave out a first round, in which the host was busy (54,005 before; 98,250 and 69,996 after). A whole earlier sitting, in which the
virtual CPUs waited 40 to 75 s a run for the host's, told nothing about the same settings and was thrown away.

Tried as switches in a build that was not kept, with no gain: a heap ballast four times as large (87,123 and 96,585), `GOMAXPROCS` of 3 or 4, a shorter time slice from
the kernel, always splitting the halves, and writing up to eight replies on the loop.

**The shared read has a cost.** It comes before the finish, so on a 2 ms network it adds two round trips. It is made only when it saves the finish's second
commit, or when a gateway handles over 10,000 finishes a second. Merging keep-bests in the outbox instead was rejected on paper: with two matching tuples, one
merged update does not equal the two.

**Open takes from a nearly empty bag** now get their offer while the `out` commits (f3170d1). Against the directed rate: 0.58, 0.45, 0.45, 0.42, 0.45, 0.50 before,
and 0.60, 0.51, 0.54, 0.51, 0.44, 0.55 after.

## What limits it now

With thousands of workers, socket calls: over two fifths of the servers' CPU, for two requests a job. A hot `update` and a keyed campaign have the same profile.
Eight separate Valkeys split their work and copy it once, while each of our three nodes applies every job, so 1.5 times their rate would need a job to cost
less than its socket calls and applies do now. A claim that brought its parameter along would halve the requests, but Valkey's workload would then differ from ours.

The load generator is as near its limit as the servers are. In `single` and a hot `update`, each side keeps 9 to 10 of its 12 cores busy, 54 to 60% of that in the kernel.
Even a quarter off all our own code, on both sides, would add only a tenth. More goroutines for sockets gain nothing (7a93663 with one constant changed, three rounds in turn):

| Readers, and writers, on each node | `single`, thousands a second | Hot `update` | Campaign, 6,000 workers | 512 workers |
|---|---|---|---|---|
| 2, as built | 306; 330; 339 | 300; 341; 332 | 112; 122; 131 | 51; 58; 57 |
| 3 | 307; 315; 328 | 310; 328; 337 | 110; 124; 119 | 52; 57; 58 |
| 4 | 309; 317; 331 | 300; 319; 331 | 110; 123; 126 | 54; 56; 57 |

Nor did the settings near a small campaign's path (36152a7 with constants changed, each row adding to the one above; thousands of jobs a second):

| Setting | 512 workers | 64 workers |
|---|---|---|
| As built | 51.0; 50.5; 51.8 | 12.3; 12.6; 13.8 |
| The shared read only from 30,000 finishes a second | 54.2; 50.0; 53.2 | 12.6; 11.5; 13.8 |
| 12 deliveries in flight, not 4 | 50.3; 49.6; 53.7 | 12.7; 11.7; 14.1 |
| The halves split from 45% of a core, not 75 | 50.2; 47.4; 56.6 | 13.3; 13.0; 14.3 |
| The shared read as built, with 6 in flight, not 2 | 52.0; 49.0; 55.5 | 13.0; 13.8; 13.8 |

With few workers it is latency. A job is a read and two commits in series, the finish and the delivery of its results, where PostgreSQL has one commit. With the data
in memory, 64 workers did 13,495 jobs/s on a machine where PostgreSQL does about 15,000 on disk, so no work on the log can double it. Three ways to drop the second commit
were worked through, and none was built:

| Design | Why not |
|---|---|
| Answer once the outbox is committed, and have probes and counts on the results' shard first drain the senders | A blocked take would miss an acknowledged result while the job's shard is down, which breaks the fourth promise |
| Log the results as an intent on their shard, beside the finish | The same, if that shard's leader dies before it logs the resolution |
| One log write for both shards, where one node leads both | The two groups elect separately, so one entry can survive without the other |

With syncs of 5 ms, each of the two commits also waits for the sync before its own. Two writes in flight would end that, but the log tells a torn write from damage by
there being only one.

A hot tuple that is taken and put back costs one commit and one client round trip a cycle, as PostgreSQL's row lock does. Pointing all workers at the leader, which is the
most that moving clients could give, made 1,129; 1,298; 1,748 cycles a second against 1,068; 1,132; 1,561 through all nodes, and PostgreSQL 766; 1,300; 1,232. Handing the tuple on
before its `out` has committed would be faster, and could hand out a tuple that never existed.

## Short slices starved a busy node

The last independent check, on 96 shards with tuples on disk and its CPUs 90% busy, broke the 5 s bound in four runs. No answer was wrong. A build that printed each
lagging group showed leaders with 32 committed entries unapplied, and up to 70 groups queued. It was my tuning. A slice of 64 KiB, at 1 KiB for each entry, applied
64 entries in a turn that could take in thousands. And an entry that needs the disk waited for its own fetch, so 32 small entries in flight took 32 turns. The benchmarks
had shown neither, since their turns were fast and nothing was on disk.

The slice now doubles while the queue stays full, queued entries share one fetch, and eight small entries are in flight again. On nine CPUs the same seed went from
waits of over 9 s to 4.4 s with the slices and entries mended, and to 3.1 s with the shared fetch.

**Open probes still stall on full processors.** With only `replace` faults, 96 shards and ten cores, three checks side by side, the longest waits of nine runs were 9.4, 6.8,
3.7, 5.6, 2.8, 2.5, 3.4, 4.8 and 6.2 s. The first request over the bound was always an open probe or count, which needs every shard, twice for a probe. A profile gave a third of the
loop's time to scanning marks, and the independent check suspected that leaders still queued behind followers. c5033c5 indexed the marks and applied for leaders first, and gave 5.6, 7.1,
3.1, 5.8, 5.6, 11.0, 4.4, 12.9 and 4.3 s, on a host that was busier. With no gain to show, it was reverted. The cause was the marks' memory;
see [Stalls over five seconds](../checks/long-stalls.md#marks-filled-the-heap).

## The last sittings

Ratios of medians of three, each sitting on a fresh machine. The path of requests is the same in all five, so the spread is the machines', and mostly the peer's.

| Commit | Campaign, 6,000 | 512 | 64 | Keyed | `single` | One worker | Hot `update` | Hot take |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 7ba5115 | 3.00 | | | | 2.66 | | 2.48 | |
| b82e7f3 | 3.35 | 1.93 | 0.79 | 0.87 | | 1.11 | | 1.03 |
| 9aa6125 | 3.66 | 1.95 | 0.83 | 0.86 | 2.98 | 1.30 | 2.75 | 1.09 |
| de0fbb2 | 3.28 | 1.94 | 0.84 | 0.85 | 3.22 | 1.19 | 2.78 | 1.05 |
| f3ea6b2 | 3.34 | | | | | | | |

`single` made 333,000, 305,000 and 320,000 operations a second in those three sittings, and Valkey 125,000, 102,000 and 99,000. So the row that now meets its target did not get faster.

The 200,000 unbatched requests on three 4-core servers, the finish's p99 at the peak, and the finish with slow syncs miss for the two reasons above: socket calls, which the tunnels double,
and two commits in series. [real-machines.md](real-machines.md) has their runs.
