# Measuring the main number

The main number is verified jobs a second at a p99 take of 25 ms. This page records how it was measured, what misled us, and where it stands. The
designs are in [settle.md](../jobs/settle.md), [gateway.md](../requests/gateway.md), [beat.md](beat.md), [checkpoints.md](../storage/checkpoints.md) and [batches.md](batches.md).

The release b6b8831 has no `--job-length`, so its earlier figures below come from its own code with this version's `bench` package copied in, as of 6c1855b plus
the ballast below. Later changes to the benchmark are only in the new figures: the loader tops up in batches, and a collector that is behind makes
several takes at once. The machine's host was often contended, and its processors then waited for up to 110 s in a run of 57 s.

## The final figures

The candidate is 60a56a2, and the release is be177ea, which is b6b8831 with today's benchmark. They alternated on a 32-vCPU EPYC, with the servers on CPUs 0 to 11 and the load on
12 to 31. Every run was verified. The rule was set beforehand: the highest rate whose median p99 kept 25 ms. That gives **131,121 against 60,647, or 2.16 times.** The goal of 200,000 is missed.

The host was contended in the candidate's rounds, and most in the third. The machine's processors waited 139, 59 and 872 s in them, against 15, 8 and 5 s in the release's.
No run was dropped or repeated. Only two job lengths were tried for each program, so neither limit is exact: the release may keep 25 ms below 85 ms.

Each cell is jobs/s; the take's median and p99 in ms; the servers' cores; workers' idle time in %; and the largest node in MiB. There are 6,000 workers unless the row says otherwise.

| Run | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `reads`, 34 ms, 60 s | 132,893; 9.98, 20.73; 8.49; 23.36; 611 | 131,121; 10.55, 21.63; 8.27; 24.36; 596 | 97,097; 25.72, 47.87; 6.60; 43.21; 470 |
| `reads`, 26 ms, 60 s | 138,330; 16.19, 30.97; 8.34; 38.86; 632 | 152,962; 12.09, 24.95; 8.75; 32.55; 613 | 120,442; 22.14, 43.00; 7.51; 46.38; 583 |
| `calls`, 40 ms, 60 s | 103,028; 12.35, 24.44; 8.66; 30.16; 542 | 107,832; 10.55, 20.86; 9.01; 27.01; 527 | 87,682; 19.45, 43.77; 7.74; 40.22; 439 |
| `reads`, 1.4 s, 15 s | 2,756; 4.41, 8.83; 1.81; 0.30; 200 | 2,622; 4.83, 8.89; 1.97; 0.33; 193 | 2,449; 4.83, 9.66; 1.96; 0.33; 236 |
| `work`, 64 workers, 8 s | 437,968; 0.00, 0.01; 8.54; 98.46; 901 | 488,055; 0.00, 0.01; 9.15; 98.13; 890 | 464,251; 0.00, 0.01; 8.57; 98.23; 852 |
| `work`, 8 s | 307,719; 0.00, 376.83; 8.69; 99.97; 871 | 345,706; 0.00, 311.29; 9.29; 99.97; 893 | 360,131; 0.00, 301.05; 9.15; 99.98; 882 |
| `work`, 64 workers, keyed, 8 s | 661,776; 0.00, 0.01; 10.25; 97.54; 944 | 574,525; 0.00, 0.01; 9.98; 97.59; 899 | 609,389; 0.00, 0.01; 9.87; 97.37; 895 |
| `work`, 1 worker, 3 s | 152,224; 0.00, 0.00; 3.27; 72.24; 673 | 141,568; 0.00, 0.00; 3.50; 71.29; 465 | 139,022; 0.00, 0.00; 3.60; 68.22; 596 |
| `reads`, 1 worker, 2 s | 444; 2.20, 3.29; 2.14; 99.84; 109 | 432; 2.23, 3.90; 2.25; 99.82; 108 | 329; 2.95, 4.41; 2.23; 99.82; 105 |
| `work`, 100 ms, 10 s | 54,662; 0.02, 8.03; 7.16; 0.21; 449 | 53,461; 0.02, 12.41; 7.53; 0.28; 441 | 54,481; 0.02, 10.81; 7.35; 0.29; 427 |
| Release, `calls`, 100 ms, 60 s | 52,814; 8.89, 23.80; 8.10; 10.53; 262 | 53,109; 8.31, 22.14; 7.91; 9.80; 258 | 52,878; 8.51, 22.78; 7.99; 10.09; 261 |
| Release, `calls`, 85 ms, 60 s | 59,363; 11.07, 27.26; 8.41; 14.64; 270 | 60,647; 9.08, 23.55; 8.22; 12.34; 269 | 61,214; 8.63, 21.88; 8.12; 11.72; 264 |
| Release, `calls`, 1.4 s, 15 s | 2,622; 3.72, 7.51; 3.89; 0.31; 221 | 2,434; 3.45, 6.78; 3.78; 0.28; 219 | 2,567; 3.27, 6.49; 3.75; 0.27; 219 |
| Release, 1 worker, 2 s | 410; 1.99, 3.02; 2.16; 99.85; 123 | 411; 1.99, 2.81; 2.15; 99.84; 139 | 457; 1.79, 2.65; 2.10; 99.86; 127 |

With jobs of 1.4 s, the rate understates the load, since the run's time includes the longest job's tail. The peers ran in the release's rounds. Each cell is jobs/s; the p99s that the peer's driver prints; and cores.

| `peers -peer` | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `valkey -w 6000 -batch 1 -nudge -io-threads 6 -think 600ms -jobs 300000 -d 12s` | 9,025; 154, 155; 5.4 | 8,978; 170, 171; 5.0 | 8,837; 192, 194; 5.0 |
| `valkey -w 64 -batch 256 -nudge -io-threads 4 -jobs 1000000 -d 4s` | 122,096; 223; 5.0 | 118,638; 250; 5.1 | 112,998; 283; 5.1 |
| `valkey -w 512 -batch 32 -nudge -groups 4 -jobs 500000 -d 3s` | 306,266; 96, 57; 7.9 | 305,919; 95, 57; 7.5 | 273,408; 94, 63; 7.4 |
| `postgres -w 1 -batch 4096 -copy -jobs 500000 -d 3s` | 47,312; 106; 1.5 | 49,872; 105; 1.5 | 39,200; 136; 1.5 |

In an earlier sitting Valkey did 9,800 at a p99 of 23.9 (14.2 to 57.5) with such jobs. Why its tail was so much longer here was not found, so the README gives no ratio to it. PostgreSQL's lone worker, at 1.1 ms a job, was not run again.

Three other sittings on the same kind of machine, with three alternated runs each. Those marked * had a contended host. Their runs are shorter than a minute, so none is the headline.

| Commit and run, with 6,000 workers | Jobs/s at the p99 in ms |
|---|---|
| 60a56a2, `calls` flat out, 8 s | 114,407 at 86 *; 146,072 at 51; 152,490 at 53 |
| The baseline 69ecf93, the same | 51,868 at 176; 56,047 at 133; 62,249 at 129 |
| 60a56a2, `reads`, 28 ms, 15 s | 128,027 at 37.9 *; 139,229 at 31.4; 147,135 at 28.7 |
| 60a56a2, `reads`, 22 ms, 15 s | 144,071 at 42.0 *; 163,821 at 32.4; 172,105 at 26.5 |
| 60a56a2, `calls`, 40 ms, 15 s | 97,876 at 33.3 *; 106,550 at 24.6; 106,828 at 23.6 |
| An earlier sitting: c5922eb, `reads`, 28 ms, 20 s | 151,074 at 25.5; 151,487 at 24.1; 156,010 at 22.1 |
| The release in that sitting | 59,623 at 23.4; 59,654 at 21.0; 58,900 at 26.6 |

To see whether the work between them had cost anything, c5922eb and 60a56a2 were then alternated at 28 ms, in runs of 20 s. They did not differ. The former did
121,416 at 62.5, 137,895 at 33.0, 145,476 at 33.0 and 147,868 at 28.9, and the latter 122,178 at 48.4, 139,667 at 29.2, 144,550 at 25.6 and 143,934 at 26.1.

| Operations/s in 5 s | ded6481 | The release |
|---|---|---|
| `single`, 6,000 workers | 296,247; 293,554; 288,494 | 321,438; 329,949; 335,024 |
| `single`, one worker | 1,067; 1,282; 1,026 | 1,160; 1,083; 1,374 |
| `hot`, by update | 298,579; 299,761; 301,333 | 308,523; 314,088; 317,484 |
| `hot`, by take | 961; 943; 923 | 991; 952; 1,017 |
| `wildcard`, 512 workers | 83,928; 87,107; 79,459 | 74,922; 83,511; 82,649 |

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

## What limited it at 100,000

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
a hundred wait for a whole claim. [working-ahead.md](../workers/working-ahead.md#which-long-jobs-still-waited) has the causes and their mending.
