# What limits the library's loop

## The problem

`bench campaign --form work --workers 64 --jobs 1000000` did 260,000 jobs/s on half of its 12 server cores. The target is 600,000,
and 640,000 in a keyed space. Idle cores meant that a window or a serial stage was the limit. There were several of each.

**Quiet** figures come from a machine with nothing else on it, in runs of 5 s. **Busy** ones come from a machine with a load average of 30 to 90 on
32 cores, where one build's rate varied by a third. Only shares of a profile and counts of bytes mean much there.

## Windows and hand-offs

Quiet, three runs each, all switches in one build.

| Change | Thousand jobs/s | Kept |
|---|---|---|
| None | 237, 300, 291 | |
| The peers' reader takes no turns of a busy node, and reads 256 KiB at once, not 32 | 322, 301, 313 | Yes |
| That, with huge pages for the heap | 323, 268, 321 | No |
| With huge pages, and the clients' readers taking no turns either | 311, 329, 340 | No |
| With huge pages, and the library's horizon 40 ms longer | 312, 315, 316 | No |
| With huge pages, and 16 deliveries in flight, not 4 | 408, 376, 377 | The deliveries |
| All of these | 378, 390, 393 | |

The peers' reader was busy for 82% of the time, since it took the loop's turn after every read and read nothing meanwhile.

Four deliveries of 512 KiB hold the results of 3,400 jobs, which is 11 ms of work at 300,000 jobs/s. A commit under this load takes about
that long. The same window had made no difference to single jobs ([settle.md](../jobs/settle.md)), and no profile shows a full window.

Huge pages cut a run's page faults from 750,000 to 30,000, and changed nothing else. So the time in `memmove` is cache misses more than faults.

A collector's reply holds 1 MiB, the results of 1,750 jobs. Eight collectors that wait 30 ms for each cannot pass 470,000 jobs/s, and a keyed run's
results were reaching the disk. The benchmark's collectors now make up to four takes at once while they are behind. That follows from the arithmetic;
it was not measured alone. Every result is checked as before.

## Work taken off the loop

Busy. None of these was timed alone on the quiet machine.

| Change | Before | After |
|---|--:|--:|
| The store measures a run of like tuples in one call: 2,200 results, three runs | 14, 14, 26 µs | 8, 13, 13 µs |
| A large take owns the blocks that it empties, and a follower joins them only for a retry or a checkpoint: takes and outs, as a share of the loops | 12.4% | 10.2%, 10.5% |
| Batches up to 1 MiB are compressed, not only up to 256 KiB: log for each job, without its loading | 860 B | 630 B |
| The log sizes its write buffer once: writing the log, as a share of the servers | 11.0% | 8.1% |
| A large answer's tuples skip the stream's buffer: copies on the leader's loop | 3 | 2 |

The third and fourth were measured together. Also, 64 shards now decompress into one buffer and not 64, and the store keeps up to 32 MiB of emptied blocks, not 4.

One worker went from 78,000 to 140,000 jobs/s (busy, two alternated pairs) once its request for jobs no longer waited behind a large batch of finishes.

## The result

One nearly quiet run each, at d99fe55, which has all of these changes.

| Workers | Thousand jobs/s before | After | Target |
|---|--:|--:|--:|
| 64 | 260 | 411, on 8.0 cores | 600 |
| 64, keyed | 265 | 437 | 640 |
| 1 | 82 | 106 | 100 |
| 6,000 | Not measured | 223, with a p99 wait of 362 ms | 600 |

Many workers were not profiled. Their windows are likely near the least of 16, which makes batches small.

## Not built

| Idea | Why not |
|---|---|
| MinLZ's balanced level | 310 B a job against 312, for 2.5 times the time. |
| Decompress on another core before applying | It is a tenth of the loop, and the copy into the store would then miss the cache. It was [built later](unpacking-ahead.md), with the copy. |
| Reuse a follower's last answer as its next buffer | An answer that is paced or being saved may still point to it. A haul's memory never leaves the machine. |
| Keep results compressed in the store until they are read | Followers would never open them, which is worth about a quarter of a keyed loop. It changes blocks, indexes and checkpoints. |
| Apply different shards on different cores | It is the only way past the limit below. The store's accounts, cache and reads from disk all belong to one loop. |

## What is left

Busy, 3 s on each of three nodes. Shares of all the servers' samples.

| | Plain | Keyed |
|---|--:|--:|
| The shards' loops | 27% | 32% |
| Of that, applying | 14% | 17% |
| Sending and receiving in the kernel | 16% | 10% |
| Checking and compressing requests | 10% | 12% |
| The gateways' loops | 8% | 12% |
| Writing the log | 9% | 6% |
| Checkpoints | 5% | 7% |
| Copying and clearing memory, within all of these | 19% | 14% |
| Time that the busiest shards' loop is running | 71% | 88% |

**Keyed, the limit is the shards' loop.** With three replicas on three nodes, each loop applies every job, at 2.3 µs a job. No
part of that is much over a sixth: storing results, decompressing them, receiving entries, and takes. 640,000 jobs/s needs 1.5 µs.

**In a plain space** a job commits twice, so the busiest loop, that of the node which leads the jobs or the results, is close behind. The processors
come next: a job costs about 20 µs, so 600,000 would need all 12 cores with none ever idle.
