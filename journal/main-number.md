# Measuring the main number

The main number is verified jobs a second at a p99 take of 25 ms. This page records how it was measured, what misled us, and where it stands. The
designs are in [settle.md](settle.md), [gateway.md](gateway.md), [beat.md](beat.md), [checkpoints.md](checkpoints.md) and [batches.md](batches.md).

The release b6b8831 has no `--job-length`, so its figures come from its own code with this version's `bench` package copied in, as of 6c1855b plus
the ballast below. Later changes to the benchmark are only in the new figures: the loader tops up in batches, and a collector that is behind makes
several takes at once. The machine's host was often contended, and its processors then waited for up to 110 s in a run of 57 s.

## Three things that set the p99 and were not the servers

1. **The start.** In a run under 10 s, the 6,000 first claims are about 1% of the samples.
2. **One planned move of a hot leader,** 2 to 3 s into a run, reaches all 6,000 workers once.
3. **The load generator's garbage collector.** A goroutine that slept for 1 ms overslept by more than 8 ms 35 to 64 times in 15 s, and those
   moments overlapped 15 to 46% of the slow takes. Each cycle took 75 to 88 ms on a busy machine, about every 3 s. Real workers share no heap, so a
   ballast now makes the cycles rare, for the release too.

## The steps

| Commit | What it had | Jobs/s at mean job length | p99, ms |
|---|---|---|---|
| 4402d91 | Reads in the claim, merged finishes | 90,000 at 50 ms, in 8 s | 34 to 65 |
| 2825e3d | Packed checkpoints, the beat | 82,000 at 60 ms; 110,000 at 40 ms | 31; 37 |
| d99fe55 | The ballast, spread-out disk work | 109,000 at 40 ms; 132,000 at 30 ms | 83 on a contended host; 35 |
| 98a0440 | A new compiler profile, the pollers' lost wake-up mended | 99,900 at 48 ms | 17.5, 24.6, 30.5 |

The release held 40,200 at 21 ms and missed at 51,300, so the gain is between 1.9 and 2.5 times. The goal was four times.

## Huge pages gave nothing

The heap's arena was marked with `MADV_HUGEPAGE`, on the guess that page faults are dear in a virtual machine. Three pairs with one request a job
gave 84,800, 87,300 and 82,800 jobs/s without it, and 84,700, 86,400 and 92,900 with it. `Work` gave 264,000, 293,000 and 252,000 against 254,000,
265,000 and 305,000. That is noise, and the change was not kept.

## What limits it now

At 100,000 jobs/s the servers use 7.8 of their 12 cores, so no shortage of processors explains the median of 7 to 10 ms. The shards' loop on the
jobs' leader was 80% busy at 120,000, and over half of that was applying entries, its own and the results' shard's. Each request also costs
the gateway a read and a write. The load generator needs 65 µs a job, as much as the servers. A timeline later showed that hops and syncs count, and applying hardly does; see
[back-half.md](back-half.md).

## Separate machines

Three 4-core servers with TLS, and one 8-core load machine; single runs. The rows marked * are of a2d9c68, before the lost wake-up was mended.

| Program and form | Mean job | Seconds | Jobs/s | p50, p99 ms | Idle |
|---|---|--:|--:|---|--:|
| Release, `work` | 1.3 s | 20 | | 12, 23 | 0.87% |
| `work` * | 1.3 s | 20; 60 | | 0.04, 17; 0.04, 15 | 0.115%; 0.060% |
| `work`, a server cut off for 15 s | 1.3 s | 35 | | 0.04, 21 | 0.152% |
| Release, `calls` | 450; 350; 250 ms | 40; 15; 30 | 11,600; 13,600; 20,000 | 12, 26; 14, 51; 19, 105 | |
| `calls` * | 350 ms | 15 | 13,800 | 14, 43 | |
| `reads` * | 400; 250; 200; 120 ms | 40; 40; 15; 15 | 13,700; 21,900; 25,200; 38,700 | 11, 29; 14, 30; 17, 81; 22, 115 | |
| `reads` | 250; 110 ms | 40; 20 | 20,600; 41,500 | 14, 45; 25, 75 | |

No run of either program kept 25 ms with one job at a time. The median is 11 ms even at the lowest rate, and that was not profiled there.

A last run of 130 s through `Work`, at 4,300 jobs/s, lost 0.056% of the Go workers' time, and 8 Python processes beside it lost 0.147%. The goals
were 0.05 and 0.1%. A run of 60 s had lost 0.060%, so the start is not what is left. The median wait is 0.03 ms and the p99 19 ms: a few jobs in
a hundred wait for a whole claim. [working-ahead.md](working-ahead.md#which-long-jobs-still-waited) has the causes and their mending.
