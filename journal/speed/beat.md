# Fewer wake-ups: the beat, and what a busy node does instead

[Rounds](rounds.md) have since replaced the beat.

Three nodes on 12 CPUs and the load on 10 others. Most runs were on a shared machine, in windows of 3 to 5 s, so counts are firm, CPU times
are good to about a tenth, and tails say little. Figures marked *quiet* are from a machine with nothing else on it. Later work is in [front-half.md](front-half.md).

## The problem

At 4,200 jobs/s three nodes used 3.6 to 4.7 cores, or about 1,000 µs a job, where a busy cluster needs 70. `perf stat` on the three processes
gave these counts for one job of two requests, collectors included.

| | Before | On a beat of 0.4 ms |
|---|--:|--:|
| Turns | 4.3 to 6.2 | 1.5 to 1.9 |
| Thread switches | 10 to 12 | 5 to 7.6 |
| Syncs; Raft entries | 0.8 to 1.1; 1.2 to 1.5 | 0.6 to 1.1; 0.9 to 1.2 |
| System calls | 38 | 26* |
| Of those: `futex`; `epoll_pwait`; `recvfrom` | 7.1; 10.6; 9.5 | 4.5; 5.0; 4.8* |
| Of those: `sendto`, of which 2 are replies to the worker | 6.9 | 5.9* |

\* Counted while a finished write still took its own turn.

The scheduler had a quarter of the time, and the rest ran on cold caches: every packet woke a thread on some idle CPU for a turn of 60 µs.
Several suspects were small. Holds took 1.5% of the time, the mirror's write 0.6%, collecting garbage 1.2%, and ticks 1%. A Raft message that carries only
a commit index already waits for the next append, and a receipt is one byte in 400 ms. Pings did not show in the profile.

## What was tried at light load

| Design | µs a job | Median take, ms | Kept |
|---|--:|--:|---|
| As it was | 977; 840; 832 | 4.7; 3.3; 5.1 | |
| The halves never split, and the loop writes up to 16 replies itself | 798 | 5.2 | The replies |
| That, with `GOMAXPROCS=2`; with 1 | 910; 579 | 4.7; 9.2 | no |
| One goroutine polls every socket each 0.4 ms | 649 | 4.7 | |
| That, and a finished write waits for the beat too | 498; 532; 558 | 4.7; 5.3; 6.0 | yes, at 0.35 ms (722b3ad) |
| The same, woken by a `timerfd` through Go's poller and not by `nanosleep` | 647; 696 | 7.1; 6.7 | no |
| A beat for each poller, with the halves split, against one beat in the same minute | 777 against 727 | 4.7 against 4.6 | no |

A later series on the final code shows the trade: no beat 931 µs and 2.7 ms, 0.25 ms 599 and 4.0, 0.35 ms 499 and 4.4. A thread that waits
in `read` on an `eventfd` for the log's writes, in place of a new goroutine each time, gave 555 and 3.6 at 0.25 ms, and 501 and 4.4 at 0.35. That is too
little for a second way of running work.

*Quiet*, with 6,000 workers: **2.05 cores against the release's 3.8, but the p99 of a take was 9.9 ms against 6.8.** The goal was 2 cores within
2 ms, so the second half is missed by about a millisecond. A finish crosses twelve hops, and each waits half a beat. A shorter beat would meet the
latency and miss the cores. What is left is the turns themselves (52%, replies and packets included), the log's syncs (15%), reading (12%) and starting the log's goroutine (11%).

Three details mattered:

- **A sleeping thread must not be woken by its sockets.** Go's poller cannot be told to ignore a descriptor, so each `Poller` puts a second
  epoll set between itself and the runtime, and switches that off. Peers had to move to a `Poller` for this.
- **`nanosleep` keeps the goroutine's processor,** so the runtime's monitor thread backs off to 10 ms, where otherwise each sync wakes it. That only holds
  while the goroutine yields every few milliseconds.
- **The rule asks who would notice.** The rate of requests alone cannot tell 6,000 slow workers from 64 fast ones, who would lose a third of their
  speed. So a node sums how long its clients were away and how long they waited. A queue at a hot tuple lengthens the waits, and ends the beat.

A hot tuple that a few clients use *beside* a slow campaign is slower by the beat's delay, until their waiting is a tenth of all clients' time. A node that has no clients never
takes a beat. Failover is no slower: with 3,000 jobs/s the longest wait after a kill was 80 and 81 ms before and 62 and 54 after, and after a freeze 684 and 709 against 700 and 688.

## A lone worker

One worker's median take was 2.66 and 2.27 ms before and 2.59 and 2.38 after, and a hot tuple made 690 and 760 cycles a second before and 883 and 894 after.
A job is two commits in series and about twelve hops. It made 34 turns, 10 syncs and 109 thread switches, the collectors' included.

**Polling without sleep** on all three nodes took the median from 2.45 to 1.83 ms, and the cores from 2.2 to 3.8. It was not kept. It does not reach the goal of 1.3 ms,
and most hops are on nodes that cannot see that the client is in a hurry, so those would have to spin under every light load too.

## A busy node

With reads in the claim, at 85,000 to 135,000 jobs/s, a job made 1.1 sends, 1.1 receives, 1.1 polls, 0.25 `futex` calls, 0.35 to 0.75 thread switches and
0.03 to 0.04 syncs, and allocated 14 KB, over half of it in copies of packets and entries. The servers never filled their cores. The back half was 60 to 80% busy,
and 3 to 5 threads were waiting for a CPU while 3 CPUs were idle. At 90,000 jobs/s a finish took 1.2 ms for the keep-best's read, 8 for its two commits and 1 for the parameters' check.

*Quiet*, 40 ms jobs, three runs of 7 s, each row adding to the one above until the last three:

| Change | Thousand jobs/s | Cores | Median take, ms | Kept |
|---|---|---|---|---|
| None | 94; 95; 94 | 8.3; 8.0; 8.1 | 17.3; 16.8; 16.9 | |
| A poller is deaf while it works (4165559) | 91; 96; 95 | 8.1; 8.0; 8.0 | 18.2; 16.6; 16.9 | removed |
| Messages leave before a long apply | 94; 97; 101 | 8.5; 8.3; 8.3 | 17.9; 15.6; 14.4 | yes |
| The heap's room follows the garbage | 86; 100; 97 | 8.1; 8.3; 8.2 | 17.7; 14.0; 15.6 | yes, for the tail |
| All that, with 4 threads a node | 98; 98; 99 | 8.1; 7.9; 8.0 | 14.5; 12.3; 14.5 | |
| All that, with 6 threads a node | 98; 103; 99 | 8.5; 8.4; 8.2 | 15.4; 12.6; 13.8 | yes |
| All that, with readers pausing 0.3 ms | 94; 99; 99 | 7.9; 7.8; 7.6 | 17.5; 14.6; 14.7 | yes, at 0.4 ms |

On the shared machine, the pause cut thread switches from 0.69 to 0.53 a job, and leaving the back's packets to the writer goroutine took the busiest loop from 74 to 70%
and the others from 67 to 60%. Both were kept. The pause is left out while a client's requests are under 4 ms apart, since quick readers would feel it. These gained nothing: 8 or 12 deliveries in flight, 4 entries in flight, and a peers' poller that never takes a turn itself.

**Merged finishes had stopped leaders from spreading.** A shard's load was its commands, and those fell from 100,000 a second to 3,000. One node then led both the jobs
and the results, and its loop was 81% busy against 60 and 65. Load now counts bytes too (2beeb7d).

**`O_DIRECT`** was timed again in a C loop with three writers. For 64 KiB it took 483 µs and 70 of CPU, against 615 and 130; for 4 KiB, 296 and 55 against 274 and 76. That
is 2% of a busy job. It was not built, because followers that catch up read the same files through the page cache.

## The tail

Long turns, collections and syncs were logged with their times, beside every fiftieth finish.

- **Collections** came four times a second on each node, and held its loop for 3 to 7 ms. The ballast gave a fixed 128 MiB of room. Now the room is a second's
  garbage, up to a quarter of `--memory`, and there is one collection a second. At 85,000 jobs/s none overlapped the slowest 2% of finishes. The price is up to 380 MiB more on a busy node.
- **Checkpoints** held the loop for 12 to 13 ms; see [storage](../storage/storage.md). After that work they took 3.
- **Syncs of over 4 ms** then overlapped all of the slowest 2%. I blamed other programs, but a *quiet* machine showed the same: at 96,000 jobs/s the p99 was 46 and 85 ms, and
  all three nodes' syncs waited 25 to 75 ms just as a checkpoint ended. A checkpoint releases twelve log files, and only eight were kept as spares. The rest were removed, and new ones were later
  filled with zeros. The number of spares now follows `--log-size`. The limit of unsaved state is staggered between nodes, as the others were, and old tables are removed at 64 MiB/s.

| Beside a loop of 64 KiB syncs, on ext4 with `discard` | Its slowest sync, ms |
|---|---|
| Nothing | 1.1; 0.9 |
| Writing 32 MiB and syncing at the end; every 2 MiB; every 512 KiB, as spares are filled now | 12.3, 12.6; 2.1, 2.2; 1.2, 1.2 |
| Removing one such file; three | 5.6, 8.1; 6.0, 5.8, three times over |
| Shrinking one by 2 MiB at a time, which was not built | 1.3; 41.7 |

In one run each on the shared machine, at 88,000 jobs/s, the servers' p99 for a finish fell from 33 to 25.5 ms. Checkpoints then overlapped 6% of the slowest finishes and 7% of all. Two causes remain, both
while a node first becomes busy: its log grows to full size through files of zeros, and its first checkpoint removes a dozen small segments.

## Wrong guesses

- I took one `epoll_pwait` a job for idle threads woken by a busy poller. They were the poller's own rounds, of four requests each.
- I expected a busy loop to mean a full one. From 135,000 jobs/s down to 86,000 it stayed about 70% busy, with smaller turns.

## A lost wake-up after unmuting

The first run of all tests together failed `TestWritersAreHeldBackWhileShardsCannotCommit`: two pollers had input waiting and were never woken, until
the 30 s limit on large frames closed their connections. It failed 8 of 22 times, and the release 0 of 36. The first guess, a link whose backlog
never drained, was wrong: the backlog was zero, and `/proc` showed the sockets watched and the pollers unmuted.

`EPOLL_CTL_MOD` wakes a watcher only if the item is not on the set's ready list. Nobody ever waits on the bell, so the last input leaves the
connections' set on that list. Input that came while muted then woke nobody, until the next packet did. With ordinary clients that was a delay
until the next request or ping. Unmuting now polls the bell first, and the test passed 40 of 40 runs, unchanged.
