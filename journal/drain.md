# A drain that can be killed

## Problem

`export --drain` removes tuples and writes them to a file. A kill between the two must lose nothing and repeat nothing,
at 2 million tuples a second.

## Options

Only the last was built.

| Option | Fault |
|---|---|
| Scan, sync the file, then take | A take cannot name the tuples that were scanned, so it may remove others. |
| Claim, write, finish | One finish for each tuple, and a kill after the write repeats rows. |
| Named takes and a state file | The cluster keeps each take's answer until the space is emptied, so a drain frees no disk. |

The state file holds the drain's ID, the next take's number and the output's synced length. A second run cuts the file
back and asks for the same takes again. Saving once a second is enough, since any number of takes can be replayed. Parquet
cannot be continued, so its tuples are spooled and converted at the end.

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

Formatting on one core is the limit, except in a keyed space, where each take first goes through its name's shard.

With the takes' names removed, the kill test kept 541,258 of 1,000,010 tuples. A drain that hit a file size limit exited
with 4, and a second run completed the file with all 10 million, row for row.
