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

## At size

`go test ./internal/core/store -run - -bench ScaleResults -benchtime 1x -tuples N`. The heap is live data after a collection.

| Results | Disk each | Heap after fill / with an index | Open | First / last takes | Batched drain, loop + background | Disk after the drain |
|---|---|---|---|---|---|---|
| 1 million | 13.9 B | 26 / 40 MiB | 12 ms | 188 / 241 ns | 6 + 0 ns | 1 KiB |
| 10 million | 13.9 B | 77 / 218 MiB | 13 ms | 73 / 157 ns | 6 + 20 ns | 2 KiB |
| 100 million | 13.9 B | 81 / 302 MiB | 25 ms | 144 / 144 ns | 8 + 50 ns | 5 KiB |

With every ID different, a result takes 16.5 B. 100 million records with random names took 23 B each on disk and a heap of
255 MiB. Checking that a name is new and storing it cost the loop 1.7 µs at 1 million, 5.7 µs at 30 million and 8.9 µs at
100 million. A million signatures take 27 B each on disk, a heap of 90 to 130 MiB, and 10 µs each to create.

Appending 22 results and later taking them cost 1.05 µs, much of it allocating and collecting 16 KiB buffers. Reusing the
buffers of blocks that never reached a checkpoint made it 0.50 µs.

## Through a cluster

`shardline bench deep --rate 4000`, with every result checked. The machine's load average was 50 to 80 on 32 cores, so
these are floors, and the campaign's latency was too noisy to compare between phases.

| | 1 node | 3 replicas | 3 replicas, `--memory 256MiB` |
|---|---|---|---|
| Results, and jobs waiting | 405 and 90 million | 208 and 20 million | 208 and 5 million |
| Most memory of a node | 1,391 MiB | 1,100 MiB | 225 MiB |
| Jobs loaded, results stored, a second | 2.7 and 6.6 million | 1.4 and 4.1 million | 2.6 and 4.8 million |
| First probe by ID; index complete | 38 s; 58 s | 22 s; 31 s | 21 s; 37 s |
| Probe by ID after that, p99: present, absent | 2.0, 1.5 ms | 4.4, 3.8 ms | 6.3, 4.7 ms |
| `count`, p99 | 1.2 ms | 3.7 ms | 4.2 ms |
| Export beside the campaign, a second | 11.4 million | 4.6 million | 3.1 million |
| Drain, a second; last tenth against first | 10.8 million; 1.12 | 4.4 million; 1.16 | 3.1 million; 0.73 |
| Restart of every node | 0.2 s | 0.3 s | 0.3 s |
| Rebuilding a lost node | | 118 MiB/s | 198 MiB/s |
| Least share of the offered rate that the campaign kept | 96% | 94% | 95% |

With no `--rate`, 115 million results and 3 replicas, 512 workers did 18,500 jobs a second on the full cluster, 98% of that
beside an export, and 84% while a node was rebuilt at 268 MiB/s. The empty cluster gave 10,800, which shows only how much
the machine's other load varied.

On 3 replicas, `shardline load` took 90 million rows of CSV in 52 s, and `shardline export` gave them back in 17 s, each in
35 MiB or less.

The page cache was not capped. 2 billion results were not stored, for lack of disk.

## Bugs found

- **A new store could vanish in a power cut.** The property test reopened to an empty store after confirmed checkpoints.
  Pebble syncs the parents of a folder only if it makes that folder, and the store had made it first, to lock it. The store
  now syncs the parents itself.
- **A failed `Destroy` leaked a shard for good** if the group was made again and saved meanwhile: nothing pointed at the
  old keys any more. The test's last check, that an emptied store has no keys left, found it. The new shard's first
  checkpoint now deletes older generations.
- **Drained and dropped data stayed on disk,** 8 to 42 MiB of it, on an idle node. My first guess was that a snapshot's
  first table held both the shard's record and blocks, so that no deletion covered it whole. Cutting it there was not
  enough. Pebble leaves a table that a deletion covers in part until later writes push the deletion down, so the store now
  compacts such ranges itself. And an option that cuts deleted keys out of a table without rewriting it had kept an 8 MiB
  file for 10 KB of live keys, so that is off. My first test of the sweep passed without the sweep, because its tables were
  still in the top level. It now compacts them first, and fails without.
- **A million new signatures stalled the loop for 200 to 300 ms at each checkpoint,** and the heap grew to 380 MiB because a
  round of eviction had a fixed size. Changed bags now weigh more in `Unsaved`, and rounds grow with arrivals. The longest
  capture is 20 to 60 ms, and the price is 350 B written for each signature in place of 100.

Later work is in [checkpoints.md](checkpoints.md), [many-shards.md](many-shards.md) and [full-disk.md](full-disk.md).

## Known weak points

- Pebble takes damage at the end of its manifest for a torn write, and opens an older state. That state is still exactly
  some checkpoint, and its header says which.
- A disk that fills during Pebble's manifest write stops the engine. Nothing saved is lost.
- More than about 17,000 bags that all keep changing make checkpoints follow one another without a pause.
- A snapshot being sent keeps the node's files of that moment on disk, those of other shards too.
- Counting by a later field across a million signatures visits each, at 7 µs. A plain count reads only their records.
