# One job at a time, in wide bags

Three targets concern workers that wait for each finish. **All three are missed.** The machine is [the usual one](earlier-figures.md#method), and every run was verified.

| Work | Before | Now | Target | Floor |
|---|--:|--:|--:|--:|
| The main number, jobs/s at a p99 of 25 ms | 137,000 | 162,000 | 275,000 | 18 µs a job, or 670,000 |
| The median take of 3,000 workers at round trips of 2.5 ms, in ms | 17.5 * | 12.6; 12.9; 13.4 | 8, or 12 with the keep-best's read | 5.5, or 8 with it |
| One worker, jobs/s | 432 * | 602 to 726 in five runs, with a median of 708 | 900 | 1,180 |

\* Older figures of narrow bags. They were not run again beside the new ones, which have `--wide`.

## What each change gains

A patch stamped each finish in its gateway after the keep-best's read and after the commit, and counted those that had messages or a far shard. Designs were switches in one build.

| Change | How it was found | Its own gain |
|---|---|---|
| The keep-best is read first if the results stay beside the job (`gateway/precheck.go`) | Below 10,000 jobs a second at a gateway, 97% of a wide bag's finishes had a message. Their results were addressed to the home, and so counted as a delivery that had to be made anyway. | One commit in place of two. On four cores of a machine whose load varied, one worker's 158 and 335 jobs/s became 727. |
| Up to 12 version checks are in flight, if they are 0.3 ms apart (`gateway/reads.go`) | With two, the read took 5.0 to 5.5 ms at a round trip of 2.5. | It takes 3.8 to 4.1. The median take fell from 16.1 and 16.5 ms to the figures above, for 5.3 cores in place of 4.5. Flat out on loopback, the rate is the same, for about 3% more processor time. |
| A period with three times a busy bag's jobs counts as three (`leader/widening.go`) | The main number's first five seconds ran on narrow bags. A finish then took 14 to 22 ms in the servers, and 8 to 9 afterwards. | Its bags widen after about two seconds. Long runs gain nothing. |
| A new compiler profile | The old one was from before wide bags and columns. | 172,100, 174,700 and 178,500 jobs/s against 159,400, 170,800 and 173,600. The host was busier in the old one's runs. |

A slow leader can now have six times as many checks waiting from each gateway. That was not measured with many gateways.

## The main number

[The figure](earlier-figures.md#release-04) is of d1f057bb, in turn with release 0.3. Both had a median p99 of 19.5 ms, so neither limit is exact. The runs last 30 s, where the earlier 140,000 had 12,
and longer runs have less of the narrow start. So not all of the gain is from the changes above.

With jobs of 14 ms, the servers settle at 205,000 to 218,000 jobs/s, and **45 µs a job, which is 2.5 times the floor.** They use 9.8 of their 12 cores, while three more threads wait for one.
The load generator takes 62 µs a job. So 275,000 needs at most 35 µs, and 17 of the load's 20 cores.

With jobs of 22 ms for 30 s, the runs of the last row above had medians of 10 ms, but p99s of 38 to 45 ms. That tail was not traced. Each run had three to five planned handovers, and its narrow start.
One run with jobs of 24 ms did 182,000 in its last seconds, with a p99 of 12 ms inside the servers.

| Share of the servers' time, flat out on four cores | % |
|---|--:|
| Sending and receiving, in the kernel | 25 |
| Sleeping, waking and polling | 10 |
| The log's writes and syncs | 7 |
| Applying, on three replicas | 8 |
| The gateway's handling of answers: holds, reads and replies | 10 |
| Decoding, checking and admitting requests | 9 |
| Links, Raft, the store, garbage and the rest, with no function over 1.6% | 31 |

A job is one packet each way, and no bare acknowledgement. Of these single runs of 8 s, only the disk and the number of parts stand out from the noise. Two plain runs gave 210,000 and 216,000 in their last seconds.

| Design | Jobs/s |
|---|--:|
| The gateway trusts its copy of the best score, which is unsafe and bounds [a waiver's](../requests/one-round-finish.md) gain | 211,000 |
| Huge pages for the servers' heaps | 212,000 |
| One reader and one writer for a node's clients | 215,000 |
| Four threads a node | 206,000 |
| Each node pinned to four cores, in a run of 10 s | 217,000 |
| The data in memory, likewise | 228,000 |
| Clients are read half as often | Lost to a contended host |
| 64 parts in place of three, with 3,000 jobs on each | 188,000 |

So the rate is bound by processor time, and rounds no longer count. No one place is left that would give the missing quarter.

## Why the waiver is still not built

Trusting the copy takes the delayed median from 12.9 to 9.3 ms, twice. That is the most that a waiver could give, and it still misses 8. One worker did 691 and 948 jobs/s so, and the main number gained nothing.
A real waiver adds an entry to each command, and saves its round only where the gateway has a replica of the best score's shard. So it would pay on three distant nodes, for workers that do not work ahead. That did not seem worth a protocol that touches backups and recovery.

## What is left

- **The delayed take** is 4.1 ms between worker and gateway, 3.8 for the read, and 4.7 for the commit.
- **A lone job** is 0.4 ms between worker and gateway, 0.16 for the read, and 0.8 for the commit. The collectors add half an entry to each job, whose sync the next finish may wait for.
  Keeping the goroutines that write the log spares the growth of their stacks, which was 2.3% of the time. That gave 602 and 695 jobs/s against 708 and 711 without it ([the patch](one-job-at-a-time-idle-goroutines.patch)).
- **On 64 parts, a light load makes an entry for nearly every job,** since a gateway spreads its workers over 21 shards. Gathering them was not built: each move costs such a worker a second request, so it pays only with hundreds of jobs for each worker on a shard.
