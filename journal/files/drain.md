# A drain that can be killed

## Problem

`export --drain` removes tuples and writes them to a file. A kill between the two must lose nothing and repeat nothing,
at 2 million tuples a second.

## Options

Only the last two were built.

| Option | Fault |
|---|---|
| Scan, sync the file, then take | A take cannot name the tuples that were scanned, so it may remove others. |
| Claim, write, finish | One finish for each tuple, and a kill after the write repeats rows. |
| Named takes and a state file | The cluster keeps each take's answer until the space is emptied, so a drain frees no disk. |
| **The same, and each saved take is acknowledged** | One more small entry for each megabyte. |

The state file holds the drain's ID, the next take's number and the output's synced length. A second run cuts the file
back and asks for the same takes again. Any number of takes can be replayed. Parquet
cannot be continued, so its tuples are spooled and converted at the end.

An acknowledged take's record keeps only a refusal. Deleting it would let a late copy of the take remove tuples that nobody collects.
The state is saved five times a second, so most copies are dropped before a checkpoint writes them, and the store compacts the keys of
the rest. A run that resumes saves its state again first: the last run may have died between renaming that file and syncing its folder,
and a power cut would then bring back a state whose takes had been acknowledged. After a drain of 10 million results, three nodes' tables
went from 398 MiB to 0.1 MiB within 13 s.

## Measured

10 million results, on three nodes of one busy 32-core machine (load average 50 to 100):

| Export | Time | Peak memory |
|---|---|---|
| CSV | 2.7 to 3.4 s | 48 MB |
| JSON Lines | 3.2 s | 43 MB |
| Parquet | 3.1 to 3.4 s | 104 MB |
| Gzipped CSV | 6.6 s | 45 MB |
| Best 1,000; best 1,000,000 | 1.5 s; 3.4 s | 40 MB; 344 MB |
| Drain to CSV | 3.2 to 4.2 s | 44 MB |
| Drain of a keyed space | 5.1 s | 43 MB |

Formatting on one core was the limit, except in a keyed space, where each take first goes through its name's shard. Each batch is now
cut into parts that are formatted and compressed at once, each as a gzip member. With three nodes and the exporter on 4 CPUs, in turn:

| 10 million results | One core | Parts |
|---|---|---|
| CSV | 2.0, 1.5, 1.8 s | 1.0, 1.2, 1.3 s |
| Gzipped CSV, 120 MB either way | 3.1, 3.3, 3.5 s | 1.5, 1.7, 1.6 s |
| Drain to gzipped CSV | | 2.0 s |

With the takes' names removed, the kill test kept 541,258 of 1,000,010 tuples. A drain that hit a file size limit exited
with 4, and a second run completed the file with all 10 million, row for row.

## Beside a campaign

With three nodes and the load on 4 CPUs, a drain ran at 7 million a second and left the campaign a third of its rate. In a profile, 40% of each
node was reading and decoding blocks, on followers too, which keep a take's tuples for its retry.

| Option | Result |
|---|---|
| Move the reads off the loop ([cold-reads.md](../storage/cold-reads.md)) | No help: the campaign kept 33 to 54%. The processors were short, not the loop. |
| Split a block by the layout of the tuple before | Kept. `BenchmarkSplitBlock` went from 15–18 to 6–10 ns a tuple, but a faster drain just takes the same cores. |
| Followers keep a reference, not the tuples | Not built. Removed blocks would have to outlive checkpoints and travel in snapshots. |
| Limit reading ahead in each bag | Not built. A keyed drain uses 64 bags in turn. |
| **Space out large answers while tuples are being written** | Below. |

A node allows 2.4 million tuples a second, or twice the rate at which they are written to it if that is more, so that collectors catch up.
With no writes there is no limit. `bench deep --results 30000000 --jobs 2000000 --names 0 --signatures 0 --duration 4s`, in `/dev/shm`, in turn:

| | Before (7e20b81) | After (613b2f3) |
|---|---|---|
| Drain, millions a second | 6.6, 7.6, 7.4 | 2.4, 2.4, 2.4 |
| The campaign's rate against just before the drain | 30, 30, 40% | 85, 82, **76%** |
| The same against the earlier full phase | 29, 31, 36% | **76**, 83, 83% |
| A finish's p99 beside the drain, ms | 135, 100, 89 | 40, 32, 37 |
| Export, millions a second | 4.8, 5.4, 4.3 | 2.4, 2.4, 2.4 |
| The campaign's rate beside it | 74, 82, 71% | 85, 96, 103% |

The drain's own checker runs on those 4 CPUs too.

With the servers on four CPUs and the load on four others, on a crowded machine, three later runs kept 84, 90 and 85% of the rate just before the drain,
which ran at 2.6 to 2.7 million a second. The nodes used as much CPU beside the drain as before it, 3.1 cores. Reading and decoding cold blocks was 10% of that, in equal
parts on the three replicas, or about 40 ns a tuple on each. Nothing else of the drain's stood out, and no sign of a block being read twice. So the campaign loses about the drain's share of
the nodes' CPU, and no cheap cause is left. Only the reference for followers, above, would cut it much, by two thirds.

## Across a network

Between machines with a round trip of 2 ms, an export ran at 0.5 million jobs a second. **My first guess was the round trip,** and it was wrong: with that delay alone it ran at over 3 million.
The cause was one page in flight on a narrow link. One TCP stream between two of those machines carried 45 to 56 MB/s. A page crossed from the leader to the gateway, and only then
to the client, so the export got under half of that.

| Option | Result |
|---|---|
| Larger pages | Not built. The two links would still take turns. |
| The gateway fetches the next page | Not built. The client's link would still idle for a round trip each page, and gateways would hold state for scans. |
| **A reply cuts the rest of its bag into parts** (bb2a8cc) | Kept. The leader guesses each part's range of numbers from the last page's density. A wrong guess costs an empty page or a further cut. Order is kept, and nodes hold nothing. |
| **A drain has four named takes in flight** | Kept. It ends once every take has found nothing and one of them is new; `exporter/drain.go` says why a second run covers the first. |
| Compress pages, or use several gateways | Not built. Only these could pass one stream's rate, which is 1.2 million such jobs a second at 50 MB/s. |

Three nodes with TLS and 20 million jobs of 40 bytes on disk. Every packet passed through a relay that delayed it and capped each connection. Millions a second, in turn, on 8 CPUs of a crowded machine.
An export is the median of the three gateways, so of one that did not lead. The others used a fixed gateway, which sometimes led.

| Round trip, cap | Export before | After | Drain before | After | Python's `scan` before | After |
|---|---|---|---|---|---|---|
| 2 ms, 50 MB/s | 0.54, 0.54, 0.54 | **1.17, 1.17, 1.17** | 0.52, 0.95, 0.52 | **1.23, 1.23, 1.24** | 0.49, 0.80, 0.47 | 1.16, 1.15, 1.23 |
| 2 ms, 100 MB/s | 0.92, 0.95, 0.91 | 2.31, 2.32, 2.22 | 0.85, 1.46, 1.46 | 2.48, 2.48, 2.45 | 0.69, 1.01, 0.90 | 2.22, 2.20, 2.18 |
| 2 ms, none | 3.2, 3.4, 3.4 | 7.5, 9.8, 10.0 | 3.1, 2.4, 2.3 | 5.0, 6.7, 6.6 | 1.2, 1.7, 1.5 | 2.6, 2.2, 3.6 |
| 20 ms, none | 0.35, 0.28, 0.38 | **1.55, 1.60, 1.60** | 0.24, 0.34, 0.31 | **1.25, 1.84, 1.29** | 0.29, 0.33, 0.30 | 0.67, 0.70, 0.43 |

In a keyed space at 2 ms, 10 million jobs were exported in 3.7, 3.3 and 3.7 s before and 2.2, 2.1 and 2.2 s after. Their drain went from 10.0, 9.5 and 10.2 s to 3.1 s each time.
The price is that up to 4 MiB, not 1, may be ahead of other requests on a full link.

## A deposed leader repeated an acknowledged take

The fault check saw a retry get its take's five tuples again, 10 µs after their acknowledgement had been confirmed, where the protocol promises `outcome_unknown`. Nobody else got them, and a drain never
makes such a retry. A leader answered retries from its own records with no barrier, because a recorded outcome never changed, and acknowledgements had made that untrue. A retry that would return a named
take's tuples now passes a read barrier first.

## Resuming, and ints beside floats

A resumed drain could end on replayed "none"s alone, with matches left. Excusing more of them only moves the fault, since
any number may be old. A resumed drain now finishes the old round and then starts a new one, whose takes are all fresh.

A score of -11 beside -7.5 is in another bag. Putting `?` in the pattern would also drain text, trying every mix of int
and float takes 2^n requests, and the list of bags may be cut short. `FindBags` probes one field at a time, and each bag
that it finds gets a round.

## Following into a folder

A drain ended when its bag was empty, so users ran it in a loop, which wrote empty files and needed a new name each time.

| Option | Verdict |
|---|---|
| Write Parquet directly, and acknowledge a file's takes once it is whole | Not built. The cluster would keep a whole file's tuples twice, and a space that is emptied after a kill would lose them all. |
| Blocking named takes | Not built. A take that is still waiting cannot be left behind when a file ends. |
| **A series of bounded drains under a hidden name, each ended by a rename** | Chosen. It reuses every rule for full disks, backups and lost spaces. |

A round cannot end by the clock: a later run, which replays its takes at another pace, could stop before the last take of the first. So a round ends at a take's number, which is saved before it begins.
The part is converted under its hidden name too. Converting it to its final name could be repeated after a crash, when a reader had already moved that file away.

Between parts a follower only counts, since each named take leaves a record, even one that finds nothing.
DuckDB reads all files of a pattern with the types of the first, and rounds floats without a word if that has ints. So `?int` does not take floats here, and a folder remembers its columns.

| It meets | How | Test |
|---|---|---|
| Kills of itself and of each node, in a wide bag | Each tuple is in one part, and every visible part is whole. | `TestAKilledFollowerLosesAndRepeatsNothing` |
| Priorities | It refuses, or puts them back and ends, as any drain. | `folderRefusals` |
| Its own full disk; an emptied or dropped space | It stops unfinished; `--salvage` makes the part visible. | `folderAfterEachStep` |
| Moves, `cancel`, other drains | They compete as takes do. | Those of takes |
| A cluster's full disk, a backup, a restricted token | As any drain, within a part. Between parts it keeps nothing, so tuples that an older backup brings back are drained again. | Those of drains |
