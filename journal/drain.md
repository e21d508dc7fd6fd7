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
| Move the reads off the loop ([cold-reads.md](cold-reads.md)) | No help: the campaign kept 33 to 54%. The processors were short, not the loop. |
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
