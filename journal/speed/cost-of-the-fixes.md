# What the fixes of 0.3 cost

Commit 3ffe883 against release 0.2, on an otherwise idle 32-vCPU AMD EPYC virtual machine. Three nodes had CPUs 0 to 11 and the load the rest, and the two builds took turns.
The host was contended in the first run of 0.2, and a little in the first of the new build. Every run verified its answers.

| `shardline bench` | 0.2 | With the fixes | Medians |
|---|---|---|--:|
| `campaign --workers 6000 --form reads --job-length 34ms --duration 20s`, jobs/s | 120,300; 135,100; 137,400 | 128,500; 137,300; 137,000 | +1% |
| Its p99 of a take, ms | 29.4; 19.6; 20.2 | 27.6; 20.5; 22.4 | +11% |
| `campaign --workers 64 --form work --jobs 1000000`, jobs/s | 244,700; 514,400; 581,700 | 464,600; 534,400; 548,300 | +4% |
| `single --workers 6000 --duration 6s`, operations/s | 239,200; 283,000; 299,700 | 236,300; 249,600; 251,900 | −12% |

All four medians lie within 0.2's range, but plain `out` and `in` were 12 and 16% slower in the two quiet pairs. That was not profiled. Each take now looks up its slot's record for an undo, and keeps its reservation in a tree.

`shardline work` waits after each program for a signal that may be on its way (bugs 122 and 251). With `--jobs 2`, in three alternating runs on a busy machine:

| A script takes | 0.2, jobs/s | With the fixes |
|---|--:|--:|
| 20 ms | 70 to 74 | 35 to 38 |
| 250 ms | 7.6 to 7.7 | 3.91 |
| 1 s | 1.97 | 1.58 |

## After the fixes of outages, verdicts and full disks

Commit 64e5935 against 0.2, in the same way. The host was contended in the first run of 0.2. The rows for `work` used one node and `--jobs 8`.

| Work | 0.2 | With the fixes | Medians |
|---|---|---|--:|
| The campaign of 6,000 workers, jobs/s | 137,100; 137,200; 136,300 | 135,200; 135,400; 137,200 | −1% |
| Its p99 of a take, ms | 21.5; 20.7; 21.8 | 21.5; 20.9; 22.9 | 0% |
| `Work` with 64 workers, jobs/s | 292,300; 559,000; 574,100 | 526,200; 597,200; 563,500 | +1% |
| `single`, operations/s | 287,200; 305,100; 307,500 | 255,800; 262,900; 267,200 | −14% |
| `work` on `true`, jobs/s | 2,101; 2,104; 2,102 | 503; 517; 580 | −75% |
| `work --keep-min` on a `printf` with an ID, jobs/s | 1,597; 1,597; 1,458 | 428; 428; 479 | −73% |
| `work` on a script of 250 ms, jobs/s | 29; 29; 29 | 14; 15; 15 | −48% |

Each program now starts beside a witness of signals (bug 326), and the wait after it remains. Their shares were not measured apart.

## After the fixes of memory, limits and moves

Commit 45e748e against 0.2, in the same way. The host was contended in the first pair, and in 0.2's second run.

| Work | 0.2 | With the fixes | Medians |
|---|---|---|--:|
| The campaign of 6,000 workers, jobs/s | 131,000; 132,100; 137,600 | 127,200; 133,900; 135,900 | +1% |
| Its p99 of a take, ms | 24.2; 24.2; 20.0 | 28.5; 23.8; 22.7 | −2% |
| `Work` with 64 workers, jobs/s | 276,400; 475,400; 558,800 | 447,700; 531,300; 561,400 | +12% |
| `single`, operations/s | 279,800; 289,400; 306,500 | 226,800; 246,700; 247,700 | −15% |

The gain of `Work` is the host's noise, since the quiet pair is level. In that pair, plain `out` and `in` were 19% slower, with cores to spare on both sides.

## A candidate

A candidate for 0.3 against 0.2, in the same way, but with campaigns of 60 s and `single` for 5 s. The host was contended in the first pair, and in the release's second run.

| Work | 0.2 | 0.3 | Medians |
|---|---|---|--:|
| The campaign of 6,000 workers, jobs/s | 136,600; 141,500; 140,800 | 136,700; 135,600; 140,700 | −3% |
| Its p99 of a take, ms | 17.9; 15.2; 14.6 | 19.1; 17.9; 15.3 | +18% |
| Its p99.9, ms | 37; 35; 35 | 75; 59; 65 | +83% |
| `Work` with 64 workers, jobs/s | 320,100; 561,400; 559,700 | 523,300; 616,400; 627,600 | +10% |
| `single`, operations/s | 289,600; 304,200; 316,000 | 220,500; 254,200; 267,100 | −16% |

In the quiet pair the campaign is level, but for its p99.9. That tail was not traced, and neither was the gain of `Work`.

## The release

Commit 4d7a335 against 0.2, as for the candidate. The host was contended in the first run of 0.2.

| Work | 0.2 | 0.3 | Medians |
|---|---|---|--:|
| The campaign of 6,000 workers, jobs/s | 128,300; 141,200; 141,000 | 135,100; 136,000; 137,400 | −4% |
| Its p99 of a take, ms | 37.6; 15.6; 15.0 | 19.3; 18.2; 17.3 | +16% |
| Its p99.9, ms | 68; 35; 36 | 75; 74; 75 | +109% |
| `Work` with 64 workers, jobs/s | 469,400; 594,100; 620,700 | 525,500; 568,200; 565,700 | −5% |
| `single`, operations/s | 285,400; 303,200; 302,000 | 249,700; 263,700; 244,000 | −17% |

So the candidate's gain in `Work` did not repeat.

## Elsewhere

Large moves between spaces take up to twice as long; see [batches between spaces](../requests/batches-between-spaces.md).

The cost of Python's new children is in [python-children.md](../python/python-children.md). `load` reads its files three times instead of twice, which was not timed.
