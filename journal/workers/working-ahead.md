# Working ahead in the Go library

A worker stopped after every job for a read and a finish. One worker did 400 empty jobs a second, and 6,000 workers with jobs of 100 ms lost
a tenth of their time. The rules that came of this are in [Worker loops](../../docs/internals/worker-loop.md#working-ahead).

All figures are from `bench campaign` with three nodes on 12 cores. "Quiet" runs had the machine to themselves, and lasted 20 s. The others lasted
2 to 12 s beside builds and other benchmarks, so only large differences count.

| Work | Target | Measured |
|---|---|---|
| One worker, empty jobs | 100,000 jobs/s | 82,000, quiet, before the separate request described below |
| 64 workers | twice a batching Valkey's 118,000 | 259,000, quiet |
| 64 workers whose handler calls `Rd` | 51,000 | 63,000 |
| 6,000 workers, jobs of 100 ms | 0.5% idle | 0.55%, quiet |
| 6,000 workers, jobs of 1.3 s, the busiest leader frozen | 0.2% over 35 s | 0.60% over 12 s, which is the same time lost. It was not run on separate machines. |
| `work --ahead -j 4` on `/bin/true`, 6,000 jobs | within 20% of `xargs -P4` | 4.7 to 5.2 s against 7.4 to 9.6 s on four busy cores, with up to 21% more processor time |
| Three uneven campaigns on 16 workers | within 10% of `WithAhead(0)` | 3 to 11% shorter |

## The depth

The first rule, on paper, was twice the jobs that fit in the lowest latency. For empty jobs that is always the limit, and 6,000 workers would hold
millions of claims. So a window follows the replies' latency, as TCP Vegas does.

That was not enough. Workers that start together never see an idle cluster, so their "lowest" latency was their own queue, and the windows grew until
replies took longer than 250 ms. Gateways report each claim of that age to its shard four times a second. Those reports then took half of both loops,
and the campaign stood still for more than 12 s. The window now shrinks at 100 ms whatever the lowest latency is, and the same run did 187,000 jobs/s. The
price is a window of 16 for a cluster more than 100 ms away.

## Six thousand loops with empty jobs

64 loops did 459,000 jobs a second, and 6,000 only 261,000. Counting each kind of request showed that neither the library's cost nor the least window was the cause:
half of all requests for jobs got none, and a request carried 6 finishes on average. Three things had combined.

1. **Refusals deepened the window.** They come quickly, and the window followed latency alone. The mean request soon asked for 500 jobs, so a few loops took all that the cluster allows
   ahead, and the rest finished one job at a time. The window now shrinks when less than half of a request is granted.
2. **Halves gained nothing.** A loop ran its 16 jobs in 0.1 ms and then waited 200 ms, but it still sent finishes at half its depth, and asked for jobs apart from them. A loop that runs its depth
   in a quarter of a round trip now ends and replaces it in one request.
3. **The bag ran low,** even with a million jobs at the start, because the loader was starved. A node admitted large requests only while under 8 MiB was on its way to the shards, and 6,000 light
   users kept it above that for good. A user's `load` would have met the same. A large request now gets in once as many bytes have passed it as it has itself.
   The benchmark's loader also needed more connections, since each has one such request under way at a time.

Mending 1 and 2 alone did not raise the rate, and neither did more streams, more connections or fairer admission alone. With all of them the bag stays full, and 96,000 jobs stay claimed: 16 for each loop.

| Quiet machine, three alternate runs | Before | After |
|---|---|---|
| 6,000 loops for 12 s, thousand jobs/s | 180, 318, 329 | 323, 394, 400 |
| The load generator's µs a job | 34, 23, 22 | 17, 14, 14 |
| 64 loops for 6 s | 448, 487, 462 | 486, 489, 475 |

Both builds are 8e58a77, one with only these changes and the watchdog's. The host was contended in the first pair. The servers use 8.4 of their 12 cores with 64 loops and with 6,000.
What is left is the cost of a request for each 16 jobs. A deeper least window would hold more jobs than the cluster stores in a quarter of a second, and was not tried.

## Order

Two requests that ask for jobs can be answered in either order, and a test found job 151 still unstarted after 200 jobs had run. Nothing promised
otherwise, but such a worker had always gone in order. Now one request asks at a time. That makes the rate 1,024 jobs for each round trip, so the round trip must be short:

| One worker, alternate runs | Jobs/s |
|---|---|
| The request for jobs always carries the finishes, and waits for their results to be stored | 63,000; 50,000 |
| It goes alone when both are large | 71,000; 64,000 |

More would need replies of over 1,024 claims.

## A job in hand during an election

An unstarted job must be back within a second, and a screening campaign's jobs last 1.3 s. So the loop keeps swapping the job that it holds. If it simply sent
the return, it would lose its job in just the second in which it cannot get another. These were weighed on paper:

| Option | Why not |
|---|---|
| Claim the new job first, and return the old one later | It holds two, which breaks `WithAhead(1)`. |
| Return and claim in one request | The job is gone during an election. The leader also picks the new job before the old one is back, which changes the order. |
| Keep the job while `count` shows plenty | It misses a cancelled or lost job, and asks every shard of a keyed space. |

The loop sends a renew first, returns the job when that is answered, and then asks again. With jobs of 1.3 s that is an estimated 2.7 more requests for each job.

A job's age was first counted from its reply. One run of the cut-off test then started jobs that another worker had done: a request that is
sent again gets its first answer, with claims that have run out. After a new connection, the age counts from the request.

## Which long jobs still waited

On separate machines, jobs of 1.3 s lost 0.056% in Go and 0.147% in Python, although the median wait was 0.03 ms. So each loop was made to say why it had no job at hand.
Go ran 300 workers for 60 s. Python ran 8 processes of 45 jobs each, behind a proxy that added 10 ms to each round trip. These are single runs.

| Why a job found no successor | Go, of 13,900 jobs | Afterwards | Python, of 352 | Afterwards | The change |
|---|--:|--:|--:|--:|---|
| It was the worker's first | 300 | 300 | 1 | 1 | None. It happens once, and a loop that has finished nothing holds one job. |
| It ended before the successor was due | 195 | 14 | 0 | 0 | The shortest job counts in full only after eight. Before, one long first job put off the next claim. |
| The loop had taken it for stuck | 78 | 4 | 2 | 0 | Eight gaps in place of four. |
| A return or a claim was on its way | 90 | 83 | 17 | 2 | Several slots keep two jobs in reserve, and may hold them twice as long, up to the same 0.8 s. |
| Time lost | 0.015% | 0.011% | 0.063% | 0.028% | |

The guess was right for Go, and wrong for Python: there two of eight processes often ended within one round trip, and one job in reserve served only the first.
The hand-over from supervisor to child is not the trouble. It takes 0.13 ms on cold caches, and adding the 22 results takes as long, which is 0.02% together.

What is left in Go is the swap of the held job. Claiming the new job before the old one is back would close that gap, but a lone worker would then run its jobs out of order.

## Back-off without delays

Failed jobs are served first, so five tries would go in milliseconds. The loop keeps the failed claim for a while and then fails it. That needs nothing from the
cluster, and works on version 1. If the worker dies meanwhile, a shared claim costs a loss in place of the try.

A worker that has just broken, and fails slowly, would still get two jobs in turn until both were parked. So a job that fails twice in one streak
costs a try only if no other is waiting.

## What the library costs

| For each job | `FinishAndClaim` | `Work`, one job to a request | `Work` in batches |
|---|---|---|---|
| System calls | 1 send and 2 receives, of which one finds nothing | the same | none of its own |
| Goroutine hand-offs | 1 | 0 | 0 |
| Timers set | 0 | 0 | 0 |
| Allocations, by `BenchmarkJob` | 12, of which 7 are the job and its read | not counted | 8 |

The loop first gave each request a goroutine, whose stack then grew: 6% of the profile. Now the slot writes and the connection's reader takes the reply in.
With jobs of 100 ms that took the load generator from 132 and 114 µs a job to 111 and 114, and its workers' idle time from 9 and 11% to 2%, on a busy machine.

One job at a time costs 45 to 55 µs with 6,000 connections in one process. [The Go client's journal](../requests/go-client.md#what-a-job-costs-the-load-generator) has the profile and the designs tried.

## Programs that outlive their job

`timeout` moves its child to another process group, and a killed worker signals nobody. A control group would be exact, but needs rights that a batch job seldom has. A mark
in the environment would also kill daemons that a script starts on purpose. So each program leads a session, and a guard process looks for the members of ended sessions.

## Stages

`After` should be judged at one instant. A probe that watched several patterns would do that exactly, but it needs a new key in the protocol. The library repeats its waits once
for each stage, which is exact unless stages feed each other in a circle, and compares the bags' counts of finished jobs to notice a circle.
