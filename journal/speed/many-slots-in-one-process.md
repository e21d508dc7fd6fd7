# A million slots in one process

## Problem

The [second load generator](../workers/many-slots.md#three-runs-of-the-finished-loop) runs all its slots in one process, and counts their start. It left a million slots 12 to 73% idle, and 250,000 slots 33 to 63%. The targets are 1% at 40 µs of the servers' time for a job, and 2% at 25 µs.

I sampled both sides each second. In the worst seconds almost no request waited at a server. The client used two of its 20 cores, one of them in the kernel, and its memory grew by 0.2 to 0.6 GB a second.
Go's runtime touches each new stack while it holds one lock. On these virtual machines, a program that only starts 250,000 goroutines takes 1.1 s if their stacks have 4 KiB, and 2 to 3.3 s with 8 KiB.
Memory that the machine has never touched is several times slower, which probably explains the bad first runs of `bench fleet` too. A stalled client then finds its jobs' reads stale, and makes a request for each.

## What each change gained

These are single runs on the [usual machine](earlier-figures.md#method), and all were verified. A star marks a run that met untouched memory. Before the last two rows, 48 GB had been touched once.

| Change | 250,000 slots: idle, % | A million: idle, % |
|---|---|---|
| None | 93*, 49, 18 | |
| A loop takes room in its crew once. I took that lock for the cause, which was **a wrong guess.** | 53*, 18, 22, 92*, 34 | |
| Another goroutine encodes the requests | 12, 5.4 | 41* |
| `serve` calls the handler itself, so a stack has 4 KiB and not 8 | 7.1 | 29 |
| Timers are replaced, not reset. Each reset made the runtime scan 50,000 timers, for a third of the client's time. | **5.8, 6.3,** at 28 µs | **2.1,** at 98 µs |

**Both rows still miss.** The last two builds were not run on untouched memory.

## The servers' time

In profiles of the two rows, system calls take 17%, applying entries 15%, allocation and collection 15%, and reading parameters 8 to 12%. No function stands out.
The million's figure includes 40 s in which the fleet runs down. Stopped loops then send up to 50,000 requests a second, where a busy fleet sends 23,000.

[Two changes](many-slots-in-one-process-servers.patch) were tried together at 150,000 slots, and gave 31 µs against 30.

| Change | In 24 s of samples |
|---|---|
| Prefetch every claim of a request, since a machine's jobs come from many runs | Looking them up fell from 0.98 to 0.56 s, and prefetching took 0.62. |
| Trust a copy of a parameter after 15 ms, not 100. This load changes one every 100 ms. | Serving reads fell from 1.07 to 0.58 s. Few campaigns steer so often. |

The loop with empty jobs and 64 workers did 840,000 to 1,030,000 jobs/s, against a target of 1.5 million at 6 µs. Its profile has about 7 µs a job: 24% system calls, 14% copying, 15% applying and 6% the claims' reads.
The largest allocations are frames from peers and clients, and Raft's copies of entries. [Deeper windows](../cluster/joins.md#from-3-servers-to-24) gained nothing there.

## Left

- Each collection scans every slot's stack: 0.35 s for 250,000, and 1.6 s for a million, which is longer than a stock lasts. At 250,000, over a third of the client's time was spinning on the runtime's list of work buffers.
- A slot whose job has stale reads makes its own requests. The loop could refresh a whole reply's jobs at once.
- Claims by ranges and reused frames were not tried. [Later profiles](cost-of-a-job.md#not-built) bound their gain.
