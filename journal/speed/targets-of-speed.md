# The targets of speed, measured

**Every row of the targets is missed,** though `top`, probes and look-ups meet theirs in a narrow bag.

## The release's runs

Three nodes had 12 of 32 EPYC cores, with the commands of [the manual](../../docs/reference/performance.md). Each cell has all three runs, in order, and all passed their audits. The builds are from 85f56bef to 64ec5667. Where both columns have figures, the runs alternated.

| Work | 0.5 | 0.6 | Target | Verdict |
|---|---|---|---|---|
| Server time for a job, with a million slots, µs | See below | 65; 39; 40 | 18 | **Missed** |
| Its lost time after the warm-up, % | | 4.2; 0.002; 0.001 | | |
| Worker loops, thousand jobs/s | 431; 576; 765 | 519; 800; 875 | 1,500 | **Missed** |
| 6,000 workers, thousand jobs/s | 135; 147; 171 | 102; 155; 162 | 225 | **Missed,** and about level with 0.5 |
| Their p99, ms | 129; 52; 40 | 86; 47; 47 | 30 | **Missed** |
| With 64 on a connection, thousand jobs/s | | 156; 182; 188 | 275 | **Missed** |
| Their p99, ms | | 50; 37; 41 | 25 | **Missed** |
| One worker, jobs/s | 342; 353; 404 | 322; 393; 356 | Twice PostgreSQL's 725; 755; 792 | **Missed** |
| `top`s a second, wide | | 429; 428; 495 | 600 | **Missed** |
| Range probes a second, wide | | 3,404; 2,901; 3,188 | 15,000 | **Missed** |
| Look-ups a second among 14 million | | 10,504; 8,324; 10,925 | 30,000 | **Missed** |
| `load` of CSV, million rows/s | 1.52; 1.98; 2.08 | 1.65; 1.80; 2.00 | 5 | **Missed,** and perhaps still 4 to 9% worse |
| `load` of Parquet, million rows/s | 2.11; 2.11; 2.10 | 1.94; 2.02; 1.94 | | **7% worse** |
| Python's `table`, million rows/s | 12.8; 12.2; 12.7 | 11.4; 10.8; 11.2 | | **11% worse,** not traced |
| Python's `work`, thousand jobs/s | 70; 73; 66 | 65; 64; 72 | | The ranges overlap |
| Putting 500 MB, MB/s | 184; 255; 240 | 240; 250; 254 | | Level |
| Getting it first, MB/s | 229; 510; 491 | 223; 296; 377 | | **Perhaps worse,** not traced |

- **The host was contended.** It kept the cores waiting for 168, 373 and 386 s in the fleets, against 10 to 53 s in the earlier sitting. The first fleet was also its machine's first run, and its loss was not traced. So these runs cannot tell whether a job has become dearer than 32 µs.
- In the rounds of worker loops, 6,000 workers, the lone worker and CSV, it kept them waiting for 237, 55 and 53 s with 0.6, which ran more rows, and 20, 27 and 1 s with 0.5. The last five rows had a quiet host.
- 0.5's fleets did not start, since I ran its own benchmark, which lacks `--longest-job`. It needs `bench/build-fleet.sh`. The fleet on four cores was not run again.
- In another sitting, on a contended host, `load` of Parquet did 1.8 in all three runs, `table` 8.9, 13.3 and 13.7, a put 122, 214 and 212, and a get 283, 239 and 288. Python's `work` did 47, 54 and 55 there, beside three other clusters.

## An earlier sitting

The fleets are of 0.6 with [the changes for small servers](small-servers.md), and the other rows of a356a2b9. The runs alternated, and passed their audits.

| Work | 0.5 | 0.6 | Target | Verdict |
|---|---|---|---|---|
| Server time for a job, with a million slots, µs | 74.0; 74.0; 72.1 | 32.1; 31.9; 34.8 | 18 | **Missed** |
| A million slots on four cores, boot included, % lost | 52; 47; 44 | 21; 27; 31 | 0.5 | **Missed** |
| Its workers that ended with an error | 9,008; 9,095; 8,873 | 0; 0; 0 | | |
| Worker loops, thousand jobs/s | 302; 558; 795 | 639; 1,043; 934 | 1,500 | **Missed** |
| 6,000 workers, thousand jobs/s | 163; 170; 167 | 170; 155; 153 | 225 | **Missed,** and perhaps worse |
| Their p99, ms | 44; 44; 42 | 45; 44; 40 | 30 | **Missed** |
| With 64 on a connection, thousand jobs/s | No such flag | 210; 213; 206 | 275 | **Missed** |
| Their p99, ms | | 32; 30; 33 | 25 | **Missed** |
| One worker, jobs/s | 399; 364; 386 | 394; 377; 424 | 764 | **Missed** |
| `load` of CSV, million rows/s | 2.11; 1.95; 2.17 | 1.83; 1.76; 1.90 | 5 | **Missed, and 13% worse** |

[Sorted runs](../storage/sorted-runs.md#figures) has three such runs of searches. In wide bags, `top`, probes and look-ups all miss their targets.

The fleets are `bench fleet --slots 1000000 --job-length 12.7s --longest-job 20s --duration 32s`, whose mean job is 10 s. The first row adds `--warm-up 20s`, and the second has `--server-cpus 0-3`.
In the first row's runs, 0.5 lost 0.003 to 0.01% after the warm-up, and 0.6 lost 0.001%. The host kept the cores waiting for 111, 13 and 14 s in the fleets of 0.5, and for 34, 10 and 53 s in those of 0.6.
The other commands are those of [the manual](../../docs/reference/performance.md). The lone worker ran for 5 s, and the load had six cores for its nodes.

## What stands in the way

The last two rows are from new profiles. The others are from the counts and from earlier profiles.

| Work | Distance from the roofline | In the way |
|---|---|---|
| A fleet's job | 8 times the floor of 4.1 µs, which is 2.5 µs a job and 13 µs a request | There are still 12,400 settles and 1,280 syncs a second. A stock lasts under 2 s, so small machines send few jobs at a time. |
| The boot on four cores | The steady work needs 3.2 cores, and the boot took 7.8 where it had them. | The cores are full from the fifth second, and [an overloaded job costs twice as much](small-servers.md#what-is-left). |
| Worker loops | 9 µs a job, against 2.5 | Saving and compacting tuples that are taken seconds later |
| 6,000 workers | 36% of the 428,000 that their jobs allow, or 49% on shared connections | Each job is a request, and costs 57 µs, or 43 µs. |
| One worker | Two commits in a row, where one would do | [Results are not beside their jobs](two-ends.md#results-beside-their-jobs) in a slow campaign. |
| `load` of CSV, checking | 0.45 s for five million rows, and 0.2 s to remember them, while the target allows 1 s in all | Both must end before the first row is sent. |
| `load` of CSV, writing | The nodes need 10.9 processor seconds, so six cores allow 2.8 million rows/s. | Compressing on three replicas takes 2.6 s, copying 2.0 and system calls 1.9. With twelve cores, the writing still takes 1.3 to 1.5 s, which was not profiled. |

## Two falls since 0.5

In an earlier sitting, 6,000 workers did 155,000 jobs/s against 0.5's 167,000, and `load` 1.83 million rows/s against 2.11. Each variant below ran in turn with the others, on the 32 cores.

### The 6,000 workers lost only their first second

The later seconds were level, and 0.5's load generator did 171,000 with 0.5's servers and 172,000 with the new ones, in one pair. With the new generator, the servers of either release got almost no job done for the first 0.2 to 1 s.
**The cause was in the benchmark.** `--per-connection` had given every worker a second goroutine. A lone worker now keeps its connection's, as in 0.5. Why 6,000 more goroutines cost that long was not traced; their stacks on untouched memory are a guess.

| Thousand jobs in the first second | Six runs |
|---|---|
| 0.5 | 123; 133; 135; 127; 81; 77 |
| With the second goroutine | 149; 96; 17; 88; 65; 24 |
| Without it | 125; 137; 137; 121; 84; 143 |

One later run without it still did only 41. These suspects were wrong, or within the noise:

| Variant | Thousand jobs/s | The build without it, in the same rounds |
|---|---|---|
| Readers always take the turn, and their pace ignores the wall clock, as in 0.5 | 146; 173 | 153; 168 |
| Clients are read every 3 ms | 159; 168 | 153; 168 |
| A new profile for the compiler, since the old one has the names from before the packages were split. It was made on two starved cores, and not kept. | 147; 139; 166 | 153; 124; 158 |

The beat was never on at this load, since it ended at 12,000 requests a second.

### A load pays for remembering its rows

Five million rows took 0.45 s to check, **0.3 s to [remember](../files/overlapping-loads.md),** and 1.9 s to write. The second step is new, and is the whole fall. It goes to one shard, and must end before the plan is recorded. Pebble was not the cause.

| Change | Its gain alone |
|---|---|
| The gateway compared each named batch with itself, byte by byte, on the connection's one reader. `bytes.Equal` sees that at once. | 0.39 s of that reader's 1.6 s, by the profile. With six cores for the nodes, the gain was within the noise. With twelve and all three changes but the last, a load took 2.0, 2.3 and 2.3 s, against 2.0, 2.3 and 2.1 s for 0.5. |
| The hashes are bytes, and not Base64. | A quarter less to store. The step took 0.23 to 0.30 s, against 0.31 to 0.37 in the sitting before. |
| They go in 32 requests of 128 KiB at once, and not four of 512. | 0.21 s in all three runs, against 0.27, 0.30 and 0.23 |

These gained nothing: 96 batches in flight, a bag that is wide from the start, a disk in memory, a reader that leaves turns to the loop after a full read, and a quicker search for NaNs.
The hashes could be sent during the check, while the servers are idle. That was not built, because a plan's ID is known only afterwards, and a refused or killed load would leave them behind.
