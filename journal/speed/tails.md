# Tails, stalls and waiting

What a busy or blocked worker feels, measured with `shardline bench`. Each run starts its own three nodes with 64 shards, and
checked every answer; all runs below ended with `verified: true` unless they say otherwise.

**Conditions.** One 32-vCPU AMD EPYC VM with one virtual disk, shared with other work. Nodes and load together ran under
`nice -n -10 taskset -c 20-31`, and up to four runs shared those 12 CPUs. "Load" is the VM's load average at a run's start. A lone
`fdatasync` took 0.64 ms at the median and 4.4 ms at p99. The kernel schedules by session first, so `nice` gave the earliest runs no
priority; later runs had a session of their own. So latencies here are ceilings, and ratios say more than rates.

## The target peak

`campaign --workers 6000 --rate 4000 --duration D`. Times are in ms, from when a job was due.

| D | Commit | Load | Claim p50 / p99 / p99.9 | Finish p50 / p99 / p99.9 | Slowest | Terms begun | Largest node |
|---|---|---|---|---|---|---|---|
| 10 s | 705c31a | 95 | 7.7 / 30 / 50 | 13 / 40 / 60 | 75 | 1 | 240 MiB |
| 10 s, data in memory | 705c31a | 94 | 4.8 / 21 / 46 | 8.1 / 24 / 39 | 67 | 2 | 232 MiB |
| 21 min | c65cce7 | 67–168 | 7.5 / 25 / 59 | 13 / 38 / 102 | 183 | 2 | 278 MiB |
| **5 min, the quietest** | 9cb66fe | 26–52 | 2.2 / 8.6 / 29 | 3.9 / 13 / 37 | 106 | 2 | 241 MiB |
| 15 s | 9cb66fe | 21 | 1.7 / 18 / 76 | 2.8 / 12 / 25 | 94 | 2 | 228 MiB |
| 15 s | 9cb66fe | 17 | 2.1 / 7.9 / 22 | 3.7 / 10 / 21 | 35 | 2 | 226 MiB |
| 15 s, 8 entries in flight | 9cb66fe, edited | 19 | 1.5 / 9.0 / 23 | 2.5 / 10 / 21 | 36 | 2 | 227 MiB |
| 15 s, 8 entries in flight | 9cb66fe, edited | 22 | 2.5 / 9.5 / 30 | 4.4 / 11 / 25 | 45 | 2 | 225 MiB |
| 15 s, data in memory | 9cb66fe | 30 | 1.4 / 7.8 / 30 | 2.2 / 9.5 / 17 | 46 | 2 | 223 MiB |

**The targets, p99 ≤ 5 ms and p99.9 ≤ 20 ms, are missed on this machine.** In the 21-minute run the nodes' timers gave means of 7 ms for a claim,
14 ms for a finish and 1 to 2.5 ms for a read, so the time is in commits: one for a claim, and two in a row for a finish, whose results
go to another shard. In an execution trace a node's sync took 1.7 ms on average, and an entry may wait for the sync before its own and for
one of the two entries in flight. The loop was busy under half of the time, and turns averaged 0.14 ms.
Allowing 8 entries in flight (`openEntries`, not committed) made no clear difference. On the quieter machine, data in memory hardly
lowered p99, so the disk is not what is left there; that remainder was not profiled.

**Memory is flat.** The 21-minute run did 5,040,000 jobs. Its largest node had 241 MiB at the start, 266 after 2 minutes, 270 after 8,
and 278 from minute 10 to the end. An hour was not run. Two earlier starts of it were stopped by hand within minutes, and have no figures.

The one or two terms that begin in a run seem to be planned handovers, as the cluster spreads its busy leaders. In the one run whose
nodes' counters I read, elections beyond the first 65 equalled leader moves: two of each.

## Losing the busiest leader

`campaign --workers 6000 --rate 4000 --duration 8s --fault-at 2s --restart-after 2s` with `--kill-leader` or `--freeze-leader`,
20 times each, at c65cce7, with a load of 75 to 127. No claim was lost. These are the slowest request of each run, in ms.

| | Target | Median | Worst | Every run, in order |
|---|---|---|---|---|
| Killed | 300 | 199 | **336** | 168, 190, 252, 223, 217, 185, 183, 185, 205, 187, 217, 153, 143, 233, 208, 228, 336, 234, 194, 178 |
| After its return | none | 182 | **252** | 96, 130, 252, 223, 217, 127, 42, 185, 116, 187, 163, 145, 115, 233, 65, 228, 244, 210, 185, 178 |
| Frozen | 1,000 | 819 | **930** | 889, 831, 852, 778, 852, 856, 741, 819, 791, 840, 733, 717, 782, 930, 795, 840, 807, 860, 811, 819 |
| After its return | none | 160 | **338** | 257, 172, 154, 105, 191, 156, 79, 126, 150, 189, 59, 49, 113, 338, 136, 182, 178, 186, 165, 199 |

The one kill over 300 ms came while other runs had filled the 12 CPUs. Six earlier runs at 705c31a (`--duration 10s --fault-at 3s
--restart-after 3s`, load 88 to 99) gave 385, 223 and 225 killed, and 782, 811 and 709 frozen.

**There is a second stall,** of about 0.17 s, when the node returns. My first guess was the handing back of leaderships. A log of
every transfer showed that each cost its shard 20 to 70 ms, and that the longer stalls came without one. In those, both survivors had
loop turns of 20 to 50 ms, and `perf` found the loop in the kernel, clearing huge pages that the heap was touching for the first time.
The returning node's catch-up makes the heaps grow, and these runs are seconds old. Alternated runs (`--duration 7s`, killed, load 92
to 120, with the 12 CPUs full and a one-line edit that was not committed):

| | Turns over 20 ms | Slowest after the return | Slowest of the run |
|---|---|---|---|
| Huge pages, as built | 10, 14, 16 | 105, 217, 377 | 214, 291, 377 |
| Small pages | 1, 4, 10 | 69, 97, 209 | 348, 358, 354 |

Small pages halved the second stall but did not improve the slowest request, and huge pages were brought in for throughput. They stay.
With the kill 20 s into a run (`--duration 26s --fault-at 20s`, 35fd9a5, load 96 to 110), the slowest requests were 229, 285, 193 and 193 ms,
and 201, 136, 59 and 70 ms after the return.

## An idle cluster

`idle --workers 6000`. The target is 5% of a core on each node. A blocked client pings every 3.5 s, which is 570 pings a second on each
node. `perf` showed about half of a node's time in going to sleep and waking, and under a fifth in its loop. So the Go client now sends
its slow pings on a 100 ms beat of the calendar clock, up to 100 ms early, and one waking answers about 57. That also holds across
machines whose clocks agree. The Python client does not keep the beat, so a cluster of its workers costs what the first row says.

| | Commit | Load | Busiest node, % of a core | Largest node |
|---|---|---|---|---|
| Each client on its own time | 705c31a, 705c31a, c65cce7 | 92, 95, 93 | 5.4, 8.8 (under `perf`), 6.4 | 74 MiB |
| **On a beat** | b2ed9cb, 35fd9a5, 35fd9a5 | 93, 110, 104 | 4.3, 4.4, 4.4 | 77 MiB |

The runs took 15 to 30 s, and the first on a beat ran at the same time as the one that gave 6.4.

## Waiters and hot tuples

At 705c31a, with a load of 90 to 99, and `--duration 5s` unless stated.

| Command | Target | Measured |
|---|---|---|
| `storm --mode directed` | ≤ 1.1 wake-ups for each `out`; cost and wake time within 2× of 50 waiting | 1.00; 1.14× and 1.17× |
| `storm --mode open` | the same | 1.00; 1.13× and 1.18× |
| `storm --mode distinct --workers 100000` | an `out` within 2× of none waiting | 1.12× the CPU and 1.07× the time; 253 MiB |
| `wildcard`, full bag | open ≥ 0.5 of directed | 0.85 (19,630 and 23,144 a second) |
| `wildcard`, 16 tuples for 512 workers | the same | **0.38** (2,305 and 6,063) |
| `hot --mode take --workers 5000 --beside 64` | other work keeps 80% | 94% |
| `hot --mode take --workers 5000` | in order; half the rate of 10 workers | at most 3 of 5,000 places behind its turn; 367 cycles a second |
| `hot --mode take --workers 10` | | at most 1 place; 343 cycles a second |
| `uneven --workers 6000 --job-time 4s --duration 40s` | < 1% of time lost; a job back within its 1 s lease + 1 s; all hold a job in 5 s | 0.33%; 1.16 s; 0.85 s. 624 crashes, 8 jobs parked |

More runs of `wildcard --duration 8s`, full and nearly empty: 0.68 and 0.36 (35fd9a5, load 96); 0.63 and 0.41, then 0.62 and 0.39
(9cb66fe, which offers without a barrier just after a commit; load 59 and 69). With `--workers 16`, 0.78 and 0.51 (35fd9a5, load 99).

A nearly empty bag misses its target. With 16 tuples going round, the rate is the inverse of one tuple's round trip. A directed taker
already waits at the shard where the tuple lands. An open one is sent an offer, and accepts it with a second request and another
commit, which is what keeps it from taking two. That is read from the protocol and not from a profile, and no other design was tried.

## Tuple sizes

`single --size N --workers 8 --duration 4s`, at 705c31a, with a load of 92 to 97.

| Size | Operations a second | MiB a second | `out` p50 / p99, ms | `in` p50 / p99, ms | Largest node |
|---|---|---|---|---|---|
| 1 KiB | 2,531 | 2.5 | 3.0 / 6.8 | 3.0 / 6.2 | 112 MiB |
| 16 KiB | 2,279 | 36 | 3.1 / 12 | 3.1 / 11 | 164 MiB |
| 128 KiB | 1,586 | 198 | 4.7 / 13 | 4.4 / 13 | 202 MiB |
| 1 MiB | 419 | 419 | 19 / 62 | 16 / 52 | 375 MiB |

## An hour at the peak

`campaign --workers 6000 --rate 4000 --duration 60m` at 77b7e04, with nodes and load on six CPUs of a machine whose other CPUs and disk were busy with fault checks. It verified 14.4 million
jobs with no election. The largest node had 225 MiB after one minute, 236 after 20, and 238 after 59; the closing audit took it to 255. Claim and finish had a p99 of 5.0 and 8.4 ms, a p99.9 of 17 and
20 ms, and a slowest of 297 ms. Ten minutes on a machine with nothing else (400600d) gave a finish p99 of 5.8 ms, where the first round had 5.2 on another such machine. So huge pages
explained the tails of short runs, and not this one. Its median is 3.6 ms: two commits in a row, on a disk that three nodes share.
