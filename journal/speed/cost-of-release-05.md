# What the fixes of 0.5 cost

Commit 0162fef3 ran against 5b892d3d on 32 cores of an AMD EPYC, in three alternated runs each. The command was `taskset -c 12-31 shardline bench FLAGS --server-cpus 0-11`, and every run verified its results.

| Flags | 5b892d3d, a second | 0162fef3, a second |
|---|--:|--:|
| `campaign --workers 64 --form work --jobs 1000000 --duration 6s` | 290,000, 567,000, 750,000 | 385,000, 477,000, 699,000 |
| `campaign --workers 6000 --form reads --job-length 29ms --duration 8s` | 125,000, 118,000, 140,000 | 108,000, 133,000, 145,000 |
| `single --workers 6000 --duration 5s` | 156,000, 137,000, 198,000 | 140,000, 193,000, 211,000 |

The host grew quieter from run to run, which outweighs any difference. The first row's median is 16% lower.

Commit cc760b8f, which weighs every finish and entry, was timed in the same way. These are the means of each run's whole seconds. The third command verified its results too, but its rate was not kept.

| Flags | 5b892d3d, a second | cc760b8f, a second |
|---|--:|--:|
| The first row's | 412,000, 879,000, 1,213,000 | 639,000, 915,000, 1,131,000 |
| The second row's | 145,000, 157,000, 151,000 | 147,000, 150,000, 153,000 |

The medians differ by +4% and -1%, and the host again outweighs that. The quietest pair of the first row is 7% lower. Both comparisons together took about 6 core-hours.

Commit 46608a10 was timed on a quieter host, after one warm-up of each. Every run verified its results.

| Flags | 5b892d3d, a second | 46608a10, a second |
|---|--:|--:|
| The first row's | 1,116,000, 1,001,000, 1,094,000 | 694,000, 783,000, 782,000 |
| The second row's | 153,000, 142,000, 145,000 | 154,000, 144,000, 147,000 |

Loops of empty jobs are 29% slower, and no run overlaps. Nobody has looked for the fix that costs this. All three comparisons took about 9 core-hours.

Commit 17300428 has the release's servers, but for the fix of 1613. These are three alternated runs each, with no warm-up, and all verified their results. The last two rows are from `work_rate.py --cores 6`.

| Work | 5b892d3d, a second | 17300428, a second |
|---|--:|--:|
| The first row's | 383,000, 868,000, 898,000 | 539,000, 812,000, 758,000 |
| The second row's, for 20 s | 158,000, 159,000, 145,000 | 153,000, 153,000, 146,000 |
| The third row's | 213,000, 208,000, 212,000 | 211,000, 203,000, 205,000 |
| Python's `work` in four processes | 94,000, 86,000, 83,000 | 94,000, 89,000, 82,000 |
| Scripts of 250 ms in eight slots | 30.4, 30.4, 30.4 | 29.5, 29.4, 29.3 |

The medians differ by -13%, -4%, -4%, +4% and -3%. In the second row, 99% of waits took up to 21, 19 and 31 ms before, and 30, 31 and 31 ms after.

A million slots ran at f12d6fe5, before the servers' fixes that are numbered from 1500, with `fleet --slots 1000000 --duration 3m --preempt 30 --kill-leader`. Every run counted each job once.

| Figure | 5b892d3d | f12d6fe5 |
|---|--:|--:|
| Paid time lost, % | 11.8, 0.49, 0.60 | 0.87, 0.97, 0.65 |
| Longest wait for a job, s | 28.4, 1.3, 1.3 | 3.0, 3.2, 2.8 |
| Servers' time for each job, µs | 100, 80, 79 | 83, 83, 82 |

The first run of 5b892d3d had a contended host. The longer wait is not explained. All comparisons together took about 28 core-hours.

These costs come from single runs on busy cores, and have not been timed in that way:

| Work | Cost |
|---|---|
| Scripts of `shardline work` in eight slots, without `--ahead` | [72 to 109 instant ones a second](../workers/announced-results.md), against 400, and [7 while a node is down](../workers/late-stops.md#who-waits) |
| The same with `--ahead` | 130 instant ones a second, and 20 of 250 ms |
| Python futures that do nothing | [About half the rate](../python/copying-calls.md) |
| A finish with 64 updates of a wide bag | Four to eight times as long, since they now run in order |
| A drain of ints under `?float` to a folder | 5.2 s for four million, against 0.8 s to one file |
