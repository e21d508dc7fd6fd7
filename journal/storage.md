# Storing tuples: packed blocks in ingested tables

## The problem

One signature, `("result", int, int, float)`, must hold 2 billion tuples on one shard, in under 24 bytes each, while the
node's single loop appends 3 million a second. The job bag is drained from its head, and an earlier trial had shown that
Pebble with a key per tuple falls to about 1,100 takes a second once it has to step over its own tombstones.

All figures are from one 32-vCPU AMD EPYC VM that other work shared, with `CGO_ENABLED=0` and a 1 GiB budget. Results have
scattered 32-bit IDs, 22 to an ID, and random floats: 23 bytes each as MessagePack. "Loop" is time that the node's loop
would spend, and for fills it includes making the tuples. "Background" is time in `env.Go`.

## A key per tuple, or blocks

10 million results. The losing layouts are `alternatives_test.go` in commit f663ee8.

| Layout | Fill: loop + background, ns | Drain: loop + background, ns | Disk, B | Written, B | Cold read, p50 |
|---|---|---|---|---|---|
| A key per tuple, through Pebble's batches and memtables | 559 + Pebble's flushes | 393 + compactions | 21.0 | 42.0 | |
| A key per tuple, through this engine | 621 + 691 | 2,157 + 11 | 20.5 | 20.5 | 15 µs |
| 1 KiB blocks | 79 + 124 | 42 + 73 | 13.6 | 13.6 | 12 µs |
| 4 KiB blocks | 78 + 99 | 36 + 67 | 13.6 | 13.6 | 16 µs |
| **16 KiB blocks** | 68 + 99 | 22 + 50 | 13.9 | 13.9 | 36 µs |
| 60 KiB blocks | 68 + 87 | 14 + 52 | 14.2 | 14.2 | 115 µs |

A key per tuple would take nearly two loops to append 3.3 million results a second. Among blocks, 16 KiB is where a drain
stops gaining much and a cold read is still short. A block also has to be scanned for each index hit.

## Tables, not memtables

The first plan was a Pebble batch and a flush for each checkpoint. Pebble's source shows that a failed flush is retried at
once and for ever while its caller waits, so a full disk would have hung the checkpoint. Writing the tables ourselves and
ingesting them makes a full disk an ordinary error, makes a checkpoint of many shards atomic, and needs no memtable memory.

It also decides write amplification. Keys start with their kind, so blocks lie apart from the records that change at every
checkpoint, and 2 MiB or more of one bag's new blocks get a table of their own, which overlaps nothing and lands in the last
level. In `BenchmarkScaleCampaign`, 6.8 million jobs became 150 million results:

| Shards | Jobs per checkpoint | Loop per job | Disk per result | Written per result, jobs included | Tables |
|---|---|---|---|---|---|
| 1 | 60,000 | 1.9 µs | 13.9 B | 14.9 B | 117 |
| 1 | 2,000 | 2.2 µs | 13.9 B | 69.9 B | 252 |
| 64 | 60,000 | 2.5 µs | 14.1 B | 81.5 B | 172 |

Small runs go through Pebble's levels and are written about five times. Giving them their own tables too would leave one
tiny file per bag and checkpoint, which nothing would ever merge.

The loop reads through one pinned iterator that moves only when a write has ended on the loop. So its reads do not depend
on how far a checkpoint, an install or a compaction has come, and a simulation repeats.

## Removal from the middle

50,000 random removals from 10 million saved results:

| | Loop | Background | Written per removal |
|---|---|---|---|
| Write the block again | 65 µs | 65 µs | 30,392 B |
| **Write a bit mask beside it, and the block only when half is gone** | 22 µs | 1.2 µs | 41 B |

## Who compresses

At first Pebble compressed blocks with Snappy (14.6 B a result). A snapshot then decompressed every block to send it and
compressed it again to store it. Now the store compresses each block with MinLZ (13.9 B), and snapshots and compactions
copy those bytes. I expected that to halve a snapshot's time. It did not: export and import together took 149 ns a tuple
before and 126 to 161 ns after, because reading and writing the files had been most of the cost. It stayed for the 40%
fewer bytes on the wire and in Pebble's cache.

## Bugs found

- **A new store could vanish in a power cut.** The property test reopened to an empty store after confirmed checkpoints.
  Pebble syncs the parents of a folder only if it makes that folder, and the store had made it first, to lock it. The store
  now syncs the parents itself.
- **A failed `Destroy` leaked a shard for good** if the group was made again and saved meanwhile: nothing pointed at the
  old keys any more. The test's last check, that an emptied store has no keys left, found it. The new shard's first
  checkpoint now deletes older generations.
- **A destroyed copy kept up to 64 MiB.** An installed snapshot's first table held both the shard's record and blocks, so
  no range deletion covered it whole. Blocks now start a table.

## Known weak points

- Pebble takes damage at the end of its manifest for a torn write, and opens an older state. That state is still exactly
  some checkpoint, and its header says which.
- A disk that fills during Pebble's manifest write stops the engine. Nothing saved is lost.
- Capturing a checkpoint costs the loop time for each changed bag, which shows with tens of thousands of them.
