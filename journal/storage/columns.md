# Results as columns

**Problem.** With `Work`, a job cost the servers 17 µs, against a floor of about 2.5. A job writes 22 results of 27 bytes, of which 8 differ. The gateway checked and compressed those rows,
each replica decompressed them, measured them and copied them into blocks, and a collector got them all back as rows. Compressing and unpacking were a sixth of a profile, and most of the rest grew with the bytes.

## The roofline

A job with its results is 272 bytes as columns: 68 for the job and 204 for its scores. They are written to three logs, and cross sockets about six times.

| For one job | µs |
|---|--:|
| 0.8 KB of log, at 0.6 µs a KB | 0.5 |
| 1.6 KB through sockets, at 0.8 µs a KB | 1.3 |
| A claim on three replicas, a check and a parameter | 0.7 |
| **In all** | **2.5** |

## What each step gains

Three nodes and 16 workers shared three cores of a busy machine (`bench campaign --form work --workers 16 --jobs 500000 --duration 8s`), without the compiler's profile. Each row adds to the one before,
and has three alternated runs. Every run passed its audit. Runs this short also pay for filling new log files.

| Step | Servers' µs a job | Thousand jobs/s |
|---|---|---|
| Rows, compressed | 14.0, 14.1, 16.0 | 122, 126, 112 |
| The gateway makes columns, and shards and collectors keep them | 11.4, 11.4, 11.3 | 149, 152, 158 |
| The library makes them | 11.6, 9.8, 9.8 | 140, 163, 167 |
| The loop sends like finishes as one group | 8.5, 9.6, 7.2 | 187, 162, 219 |

All rows have a gateway's claims in pages of 64 (`gateway/claimset.go`). That replaced three map operations for each job, which were 5% of a profile, and was not timed alone.

Beside release 0.3, with 64 workers and the servers on 12 cores, the rate was 327, 401 and 383 thousand against 136, 196 and 215, at 13 to 16 µs against 25 to 41. That machine's host was overloaded:
0.3 does 556,000 on a quiet one. So only the ratio of about two counts, and **the target of 1,500,000 jobs/s at 6 µs was not shown.**

| Elsewhere, one run each unless there are two | Rows | Columns |
|---|--:|--:|
| `bench deep` with 12 million results: bytes on disk for each | 13.3 | 9.6 |
| Million results a second: stored; exported; drained | 4.1; 4.9; 4.9 | 5.8; 6.2; 7.1 |
| An index is built in, ms; a probe by ID takes, at the median | 1,370; 0.84 | 930; 1.11 |
| Most memory of a node, MiB | 776 | 952 |
| A fleet of 60,000 slots with jobs of 4 s: servers' µs a job | 84, 88 | 80, 83 |
| The same: MB written a second | 54, 50 | 39, 41 |
| The benchmark of release 0.3 as the client, against its own servers and these: µs a job | 11.2 | 10.8 |

A fleet of that size spends its time on turns and entries, and not on jobs: it took 1.2 cores at 14,000 jobs/s, and at 28,000 too. A million slots were not run for this.
A client that sends and takes rows gains little, since the gateway then spends 11% of the servers' time on turning them.

## The format

[The protocol](../../docs/internals/protocol.md#column-blocks) has the layout. A block is one more kind of element in a batch, so no request, command or key had to change its shape.

| Choice | Why |
|---|---|
| A block for each job, and not one for each request | Its ID is then a constant and its poses a series, so it has 28 bytes besides the scores. Across jobs those would take 110. A refused job is also cut out whole. |
| The header has the exact size as rows | Limits, spans and recorded answers then count the same on every replica, whichever blocks it has opened. The gateway checks the figure. |
| Floats, offsets and bits lie as in Arrow | A float column is a copy away from an array, and an int column one loop. Nothing reads them so yet. |
| Blocks only from 8 tuples on, and only at three fifths of the rows' size | A block is not compressed on its way, and compressed rows take about half. Jobs with a long string stay rows, which their claims need anyway. The two bounds were not tuned. |
| The store opens a whole block, for good | A search that needs one row mostly needs the next. A take that ends between two column blocks opens nothing. |
| The library leaves named requests as rows | A retry must have the same bytes, also after an upgrade. The gateway still turns them. |

Checking a job's block takes 50 ns, making it 400, and opening it 190 to 250 (`BenchmarkColumns`).

## One group for many jobs

Once results were small, the work for each group showed: decoding it four times, checking and routing its update, and a share in the log. So the loop sends one group, and each of its updates carries all the jobs' operands.

- I first meant to send only the best of the keep-bests. That is wrong if the bag holds two tuples, since each winner moves its match to the back, and the next update meets the other.
- The gateway still compares every operand, and the log has them as single updates. So shards did not change.
- One lost claim refuses the whole group, and costs the others a round trip.
- Jobs with a `Set`, a schedule, or different updates are sent as before.

## Wrong guesses

- That no leader reads a large take before it is applied. `shorten` copied it to learn its size, which was cheap with rows, and 5% of the servers once it had to open them.
- That a recorded take could be measured by its bytes. A drop replaces answers from 256 bytes on, and all replicas must agree on that.

## What searches by range lost

`bench/greedy -duration 25s top probes` has 300 callers search a million rows, each with the same 90 bytes of text. These are single runs on four cores of a busy machine, in calls a second.

| Bag | `top` of 1,000 | Probes with two ranges that find nothing |
|---|--:|--:|
| Release 0.3 | 54 | 37,900 |
| Column blocks, kept `--ordered` | 10 | 2,800 |
| The default, which is wide at that size | 9 | 364 |

I first blamed the width alone, which the second row refutes. In its profile, every search opens each block anew, for 38% of the sifting. A block of such rows also holds several times as many, so its minimum and maximum probably rule out less.
That does not explain all of the probes' loss, and nothing was changed. Sifting a column where it lies, with an extent for each column block, is the design to try.

## What is left

Shares of the servers in a run of 24 s, at 232,000 jobs/s on those three cores, before the claims' pages.

| Part | Share | What could be done |
|---|--:|---|
| System calls: sockets 12%, the log 7% | 23% | Fewer and larger entries. A wide bag has 64 logs to commit to. |
| Copying and allocating, in some twenty places of 1.3% or less | 18% | Hand entries to the log and the sockets uncopied. No buffer was newly reused, since none stood out. |
| Each job's parameter | 8% | Look a reply's equal fields up once. |
| Checkpoints, mostly of the waiting jobs | 6% | |
| Measuring and cutting jobs, which are rows | 4% | Claims that point into a block. |

The log still has 9 bytes for each claim that ends, where a range would do. Scans, exports and the Python library get rows, and a load's named requests send them.
