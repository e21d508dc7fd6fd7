# Storage for many shards

**Problem.** In batches, a keyed space on 64 shards spent 9 to 14 µs a job in storage, and did two thirds of the rate on 3 shards.
Its collectors fell seconds behind, and checkpoints never paused.

Figures are from a 32-vCPU VM with a load average of 20 to 50, each from one run. Counts of bytes and reads are steadier than times.

## The store alone

`BenchmarkScaleQueues` does 2 million of 4 million jobs on one node, while the collectors leave the results of `lag` jobs waiting.
Each cell is µs of processor a job, and then the bytes compacted a job. Each row adds to the one above.

| 64 shards | lag 20,000 | lag 150,000 | lag 600,000 |
|---|---|---|---|
| Before | 2.6; 259 | 7.9; 820 | 34.8; 1,280 |
| Read-ahead shares the cache, and the newest blocks are evicted first | 2.2; 161 | 8.2; 721 | 10.8; 1,106 |
| Compactions do not compress blocks again | 2.0; 153 | 7.9; 910 | |
| Tables are written 256 KiB at a time, and large deletions get their own | 1.6; 153 | 6.0; 925 | |
| **12 checkpoints in Pebble's top level, not 2** | 1.3; 0 | 4.2; 297 | |
| 3 shards, before | 1.3; 52 | 4.3; 246 | 4.0; 0 |
| **3 shards, after** | 1.0; 0 | 3.1; 49 | |

The zeros flatter: ten checkpoints do not fill the top level. With 8 there, the first column compacted 53 B a job.

- **Read-ahead.** I expected compactions to be the worst, and they were second. Each of 128 bags read up to 4 MiB ahead into a cache of
  85 MiB, lost those blocks unread, waited, and so doubled its window. That made 31,209 reads on the loop, and 836 are left.
  A scan by later fields keeps its whole window, since it uses its blocks at once.
- **Codec.** Snappy on blocks that were compressed already was 21% of a node's profile. MinLZ in its place saved a tenth of the benchmark's time.
  No codec for blocks is better still, and Pebble allows that by a range of keys.
- **Deletions.** A table with the deletion of a bag's head and another bag's new blocks spans the backlog between them, and Pebble rewrote that:
  202 MB to absorb 2.5 MB. A deletion of 2 MiB or more now has its own table. On 3 shards that took the bytes compacted from 399 to 147 a job.
- **The top level.** Most results are taken before their tables are merged. Depths of 8 and 16, tried before the two changes above it, took 5.6 and 4.7 µs. The price is
  up to 12 checkpoints of dead data, so the depth follows the disk's reserve, and is still 2 below about 8 GB.
- **Not built:** a table for each bag at each checkpoint. It needs no compaction, but makes 128 files and syncs a checkpoint, and
  nothing in Pebble merges small files in its last level.

What it costs elsewhere, before and after:

| | Before | After |
|---|--:|--:|
| 50 million results: written each; look-up by ID at the median, present and absent | 13.9 B; 68 and 17 µs | 13.9 B; 70 and 11 µs |
| The same: opening the store; heap | 24 ms; 77 MiB | 20 ms; 77 MiB |
| 30 million results that stay on 64 shards: written each | 61 B | 46 B |
| 10 million named records: written each | 112 B | 49 B |
| The same: looking for an absent name at the median; a present one at p99 | 2 µs; 80 µs | **5 µs; 289 µs** |

## Three nodes

`bench campaign --form work --keyed --jobs 1000000 --workers 64 --duration 8s`, with 8 collectors and servers on 12 CPUs.
Storage is the share of the nodes' profiles in checkpoints, compactions and reads.

| 64 shards | Thousand jobs/s | Collectors end late by | Storage | Largest node |
|---|--:|--:|--:|--:|
| The store as above, and large answers acknowledged | 276 | 1.1 s | 33% | 1,457 MiB |
| A large take waits for the disk, and is filled | 309 | 0.3 s | 25% | 1,136 MiB |
| That, with 512 MiB of log and 128 unsaved between checkpoints | 283 | 0.7 s | 27% | 1,506 MiB |
| Filled takes, and no hint back to an emptied shard | 247 | 0.2 s | 22% | 984 MiB |
| That, with 512 and 128 | 274 | 0.2 s | 10% | 997 MiB |
| **That, with 384, and 128 only while tuples are taken** | 285 | 0.3 s | 12% | 1,007 MiB |
| 3 shards, with 512 and 128 | 505 | 0.2 s | 8% | 912 MiB |

Why the collectors fell behind was mostly not the speed of storage:

1. A shard kept each collector's last answer, of up to 1 MiB, until that collector came back. So checkpoints wrote nearly every result,
   as request records, even when the bags were empty. The gateway now acknowledges large answers.
2. A take from a bag on disk got only what had been read ahead, so a collector that was behind stayed behind.
3. A collector was hinted back to the shard that it had emptied, for as long as anything trickled in there.
4. Eight collectors with 20 ms a take need about 1 MiB waiting on each shard to keep up. On 64 shards that was above the 64 MiB
   that called for a checkpoint. Larger limits alone gained nothing, as the third row shows.

The longer log costs time at a restart. With all three nodes killed during batches in a plain space, the first answer came after 0.6, 0.8 and 1.0 s,
against 0.4, 0.4 and 0.6 s with 192 MiB. At the target peak of 200,000 operations a second nothing changes, since a checkpoint comes every 15 s.

**At that point the targets were missed:** 0.56 of the rate on 3 shards against 0.9, and 285,000 jobs/s against 640,000. Storage is now
about 3.5 µs of the 28 that a job costs on 64 shards, and 1.3 of 16 on 3, so it explains a sixth of the gap. A last pair of runs, at a load average of 60, gave 244,000 and 435,000
jobs/s, with 8% and 10% of the profile in storage.

`bench deep` with 20 million results verified before and after, with 987 and 985 MiB of memory, restarts of 0.3 and 0.4 s, and the same disk for each result.
Its latencies were on different CPUs, and cannot be compared.

## A queue that turns over

**The benchmark changed first.** `--keyed` had given the parameters a key too, which the manual advises against. All figures below are without it. On the shared machine
the unchanged servers then did 672,000 jobs/s on 64 shards and 871,000 on 3, in one run each: 0.77. Some of the earlier gap was that key, and some the load on the machine.

| µs a job on all three nodes; one profile of 5 s each | 64 shards | 3 shards |
|---|--:|--:|
| Checkpoints | 1.4 | 0.9 |
| Compactions | 0.6 | Under 0.1 |
| The shards' loops | 4.2 | 3.1 |
| Everything | 14.4 | 10.9 |

Settles were as large on 64 shards as on 3, about 200 jobs. There were four times as many entries, because each of the loader's batches becomes 64.

A checkpoint came once a second, and wrote all that was waiting: a million jobs, and up to 1 MiB of results on each shard. Nearly all of it was taken
in the next second. Such a checkpoint costs the same however soon it follows the last, so the cure is to make fewer. Two limits called for them, and raising one did little.

| Quiet machine, 12 cores, 64 shards, one run each, with [unpacking ahead](../speed/unpacking-ahead.md) | Thousand jobs/s | Checkpoints and compactions, s of a 5 s profile |
|---|--:|--:|
| 384 MiB of log; 128 MiB unsaved | 545 | 7.9 |
| 1.5 GiB; 128 MiB | 557 | 6.6 |
| 1.5 GiB; 256 MiB | 621 | 2.0 |

What is built:

- **The log's limit is twelve times what is unsaved,** from 384 MiB to 1 GiB. Small checkpoints come as often as before.
- **As much as was taken since the last checkpoint does not count as unsaved,** up to 192 MiB. With 128, the waiting tuples hovered at the limit and checkpoints stayed a second apart.
  The point at which applying stops moves up too, and only while tuples are being taken.
- **A large heap gets less room for garbage.** Before that, the largest node took 1,269 and 1,444 MiB, against 1,028 and 1,065 at the start. The room is
  a percentage of the live heap, which more than doubled between two adjustments.

The price is a longer restart. With all three nodes killed at about 800,000 jobs/s, a count of every shard was answered after 1.0 and 2.2 s. It had been 0.6 to 1.0 s, in a plain space and at a lower rate.

## The result

`bench campaign --form work --keyed --jobs 1000000 --workers 64 --duration 7s`, on 12 cores of a quiet EPYC of family 25, without profile-guided optimisation. The rate counts
until the collectors hold the last result, which was 0.06 to 0.2 s after the workers stopped. The build also has the library's and the gateway's changes of the same day.

| | Thousand jobs/s, each run | µs a job | Largest node, MiB | Target |
|---|---|--:|--:|---|
| 64 shards, before | 441 | 19.5 | 1,055 | |
| 64 shards | **692** (594, 692, 701) | 14.6 | 887 to 906 | 640: met |
| 3 shards | 700 (643, 713, 700) | 13.8 | 877 to 939 | |
| 64 against 3 | **0.97** (0.92, 0.97, 1.00) | | | 0.9: met |

The host was contended during the run before and the first run of each row, so they understate. The targets ask for runs of a minute, and these are 7 s.
