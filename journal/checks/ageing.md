# Ageing a cluster for 90 minutes

The mark was that the rate, memory and disk stay level under a campaign with saves, a drain, backups and rolling restarts. **The rate did, memory grew only by a bounded cache, and the disk did not.**

## Method

`bench/ageing` ran once. It had three nodes with TLS, 64 shards and `--memory 1GiB`, and all its programs shared three cores and one disk.

| Part | What it did |
|---|---|
| Quick jobs | 32 Python slots slept for 20 ms a job, and wrote four results. |
| Saving jobs | 48 Python slots saved 1 or 100 kB every 1.5 s, and 16 slots of a script saved 500 kB every 2 s. A job had eight such steps. |
| Preemptions | Each bag had a worker that stayed, and one that was replaced each minute, after a kill and a notice in turn. |
| Beside them | `load` kept the bags filled, `export --drain --follow` wrote Parquet files, and `backup --every 1m --keep 10m` ran. |
| Restarts | All nodes in turn, at minutes 10, 20, 50, 60, 70 and 80. Each was ready again after 1.3 to 4.6 s. |
| The end | Everything was killed under load. The last backup was restored, the last loads were repeated, and the same drain went on. |

The program was a1641405. From minute 70 the nodes also had the two fixes below, and were built without the compiler's profile. Neither build had [the marks of cuts](../files/continuous-backup.md#forks).

Compilers and tests shared the cores during most of minutes 3 to 75, and the host stole 2 to 22%. The workers' sleeps also bound the rate, at 1,600 quick jobs a second. That contention also made nodes call themselves slow 52 times. So the run would show a steady decline, but not one of 5%. It says nothing of a saturated cluster.

## Figures

There is a sample every 15 s. Memory, disk, files and goroutines are those of one node: the mean, and the highest in brackets.

| Minutes | Quick jobs/s | Saving jobs/min | Nodes' cores | Resident MB | Heap MB | Disk MB | Open files | Goroutines | Backups MB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0-10 | 1,124 | 273 | 0.64 | 180 (235) | 92 (175) | 211 (257) | 76 (110) | 34 (37) | 54 (107) |
| 10-20 | 1,053 | 272 | 0.55 | 195 (277) | 107 (199) | 252 (278) | 106 (134) | 34 (40) | 133 (149) |
| 20-30 | 1,038 | 276 | 0.52 | 193 (267) | 98 (178) | 273 (308) | 124 (155) | 34 (36) | 146 (165) |
| 30-40 | 1,112 | 276 | 0.58 | 299 (432) | 165 (345) | 307 (378) | 165 (232) | 34 (37) | 214 (241) |
| 40-50 | 1,144 | 274 | 0.57 | 343 (492) | 189 (380) | 316 (513) | 173 (308) | 34 (39) | 270 (316) |
| 50-60 | 1,125 | 277 | 0.56 | 244 (424) | 137 (323) | 347 (517) | 213 (349) | 34 (38) | 261 (311) |
| 60-70 | 1,151 | 275 | 0.60 | 238 (398) | 133 (292) | 363 (523) | 230 (385) | 34 (38) | 154 (177) |
| 70-80 | 1,129 | 277 | 0.65 | 215 (372) | 117 (257) | 342 (521) | 206 (383) | 34 (37) | 168 (182) |
| 80-90 | 1,204 | 279 | 0.73 | 221 (353) | 115 (257) | 333 (415) | 196 (284) | 34 (37) | 165 (191) |

**All 6,125,030 jobs had each of their four results exactly once in the drained files.** The last backup was a minute old and had 84 MiB. The restored nodes were ready within 10 s of the kill.

| What | Verdict |
|---|---|
| The rate, the nodes' cores, goroutines | Level |
| The workers that stayed | Level in memory and open files. They were never restarted. |
| The drain and the backup command | They went from 55 and 39 MB at minute 5 to 66 and 47 at minute 90, which is about their swing between samples. Their open files were level. |
| The nodes' memory | It rose until minute 50. In profiles at minute 47, Pebble's block cache had 59 to 110 MB, and no other part had over 34. That cache stops at a fifth of `--memory`, but the run did not reach that, so a plateau was not seen. The profiles are coarse, in steps of 8 MB. |
| The nodes' disk and open files | They grew, for the two reasons below. |
| The backups' folder | It grew with the remembered rows, and doubled while one shard was sent again and again. |

## What grew

**Dead saves.** A store's sweep waits until a range of bulk records has rested for a minute, which in a campaign it never does. The design counted on Pebble to drop their tables. But Pebble drops only a table that one later table's deletions cover whole.
At minute 35, a node had over 80 tables in its top level, nearly all of about 1 kB and with only deletions. They did not overlap, so they brought on no compaction, and one shard with about 4 MB of live saves had over 80 MB on disk. One node was cleared by chance at minute 40. The only sure bounds were Pebble's 500 tables in that level, and a disk that ran short.

| Option | Verdict |
|---|---|
| Let Pebble compact at fewer tables | It would change every workload, and there was no time to measure that. |
| Sweep the whole range every few minutes | It would copy all live saves each time, which [was given up before](../jobs/storing-saves-once.md). |
| **Sweep the part that deletions have left behind, once it is as large as the rest** | Chosen. It does nothing where Pebble drops the tables itself. |

In the store's test, 84 MB pass through two shards in 40 minutes. Over 21 MB stayed before, and 8 MB do now. At minute 90, the three nodes together had one table left from minutes 80 to 84. The mean disk fell from 363 to 333 MB after the fix. But no long stretch without restarts has run with it.
Its cost under many large saves was not measured.

A restart forgets the ranges that wait. So each restart still leaves some minutes' worth of such tables to Pebble, and the tables from before minute 70 mostly stayed. That is not mended.

**Remembered rows.** A space [remembers each loaded row](../../docs/reference/files.md), which took 11 bytes in this build, or 0.7 MB a minute. That is by design, and 0.6 takes 8 bytes.

**Backups sent those rows again every second minute,** from minute 25 to 51. A layer judged what it left out by a run's first block. That block was small, so a shard of 32 MB counted as 9, and its chain seemed full of waste. Any bag with uneven tuples could meet that.
A layer now asks Pebble for the run's size. The old estimate was off by 99.5% in the new test. In the ageing run, the resending ended by itself at the restart of minute 50, so that run does not show this fix.

## Fault checks

Both ran `faultcheck --faults backups` with the marks of cuts, on three cores that others shared, while the host stole 16 to 20%.

- With all workloads and the seed 190320923, it **broke `live`**. Two moves waited over 5 s, one of them for 14 s, from the moment of the first kill. About 500 answers were owed throughout, and no backup was stored before the check gave up. No other promise broke. The cause was not traced, and the run was not repeated.
- With only `campaign`, `saves` and `values`, and the seed 2729428014, it passed. Each of its three faults stored one backup, so none was stored while leaders failed over.
