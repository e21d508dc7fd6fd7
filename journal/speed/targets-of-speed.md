# The targets of speed, measured

Three nodes had 12 of 32 EPYC cores. Each cell has all three runs, which alternated with release 0.5's and passed their audits. The fleets are of 0.6 with [the changes for small servers](small-servers.md), and the other rows of a356a2b9.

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

[Sorted runs](../storage/sorted-runs.md#figures) has three such runs of searches. In wide bags, `top`, probes and look-ups all miss their targets. PostgreSQL was not run again.

The fleets are `bench fleet --slots 1000000 --job-length 12.7s --longest-job 20s --duration 32s`, whose mean job is 10 s. The first row adds `--warm-up 20s`, and the second has `--server-cpus 0-3`.
In the first row's runs, 0.5 lost 0.003 to 0.01% after the warm-up, and 0.6 lost 0.001%. The host kept the cores waiting for 111, 13 and 14 s in the fleets of 0.5, and for 34, 10 and 53 s in those of 0.6.
The other commands are those of [the manual](../../docs/reference/performance.md). The lone worker ran for 5 s, and the load had six cores for its nodes.

## What stands in the way

None of these runs was profiled, so the causes are from the counts and from earlier profiles.

| Work | Distance from the roofline | In the way |
|---|---|---|
| A fleet's job | 8 times the floor of 4.1 µs, which is 2.5 µs a job and 13 µs a request | There are still 12,400 settles and 1,280 syncs a second. A stock lasts under 2 s, so small machines send few jobs at a time. |
| The boot on four cores | The steady work needs 3.2 cores, and the boot took 7.8 where it had them. | The cores are full from the fifth second, and [an overloaded job costs twice as much](small-servers.md#what-is-left). |
| Worker loops | 9 µs a job, against 2.5 | Saving and compacting tuples that are taken seconds later |
| 6,000 workers | 36% of the 428,000 that their jobs allow, or 49% on shared connections | Each job is a request, and costs 57 µs, or 43 µs. |
| One worker | Two commits in a row, where one would do | [Results are not beside their jobs](two-ends.md#results-beside-their-jobs) in a slow campaign. |
| `load` | A quarter of the rate at which DuckDB reads | The command uses two of its six cores. The fall since 0.5 was not traced. |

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
