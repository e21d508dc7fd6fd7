# The Go client: who reads the socket, and when a node counts as dead

One load process holds 6,000 to 60,000 clients and should drive 200,000 jobs/s on 12 cores. That
leaves 60 µs of CPU for a job, which is two requests. The same client must leave a frozen node
within a second, and must not hop between nodes that are only busy.

## Cost of a request

- The caller writes its own frame, and concurrent callers share the next write.
- A slot keeps its request, reply and channel for reuse. Send buffers come from one pool.
- A connection has one timer, which requests put off, instead of one for each request.
- One goroutine per connection reads replies and hands them to callers.

The last looked like the thing to remove: a caller could read its own reply and save a hand-off.
A throwaway prototype did that, with no reconnection and only the cost of registering for its
context's end. It was never committed, since it could not pass any failure test. Both ran 6,000
clients on 4 cores against a stub that answers at once, alternately, on a machine with a load average
of 50 to 80 on 32 cores:

| Reader | CPU per job, µs, each run | Allocations per job | Memory per idle client |
|---|---|---|---|
| Its own goroutine (kept) | 67, 68, 67, 73, 77 | 19 | 4 KiB heap, 4 KiB stack |
| The caller | 64, 72, 63, 80, 68 | 23 | 3.6 KiB heap |

The guess was wrong: the difference is inside the noise. In the profile, system calls are 45% of the
time, and no other function is above 3%. A client also needs a reader while it is idle, to notice a
lost connection and name its claims to another node. So the goroutine stays.

`Batch` writes a four-field tuple in 55 ns and reads one in 64 ns, with no allocation per tuple.

## What a job costs the load generator

With one request a job, the load generator used as much processor time as the servers, and a lean driver had once kept 25 ms at 1.6 times the library's rate. So the library
was suspected of holding the main number down. These runs had 6,000 workers with `--form reads`, the load on 10 cores and three nodes on 12 others, on a busy machine.

| Part, at 88,000 jobs/s | µs a job | What it is for each job |
|---|--:|---|
| Sending | 9.4 | One call, which on loopback includes the node's receiving |
| Receiving | 5.5 | Two calls, of which one finds nothing. Half of the time goes to sending a bare acknowledgement. |
| The scheduler | 10.6 | Three wake-ups: the job's timer, the reader and the caller. A third is waking threads. |
| The rest of the library | 14 | Encoding, decoding, one `select` and 12 allocations. It is mostly cache misses, and no function has 2%. |
| The benchmark's worker, histograms, collectors and loader | 9 | |
| All, with the set-up | 50 | |

| Design | µs a job, in three alternate runs | |
|---|---|---|
| Before | 57.2, 57.6, 54.6 | |
| A request puts the watchdog's timer off | 51.6, 53.1, 49.6 | Kept. The timer had fired for every fourth job, and each firing starts a goroutine. |
| Also, a lone caller reads its own reply | 56.2, 59.9, 54.2 | Removed; it is commit 7c1ce22. |
| With shorter jobs: as kept | 46.7, 44.8, 49.1 | |
| The same, and `TCP_QUICKACK` is cleared after each send | 43.2, 47.4, 46.4 | Not committed. A job that lasts over 40 ms needs its bare acknowledgement anyway. |

On a quiet machine, with 20 cores for the load and 100,000 jobs/s, the watchdog's change was inside the noise: 68, 66 and 66 µs against 69, 65 and 69. So the library is not much cheaper than it was.

This time the caller that reads its own reply was whole. The session's reader stepped back after a lone call, and returned for overlapping requests, large replies and the
watchdog. A context's end interrupted the read through a deadline. It passed the session's tests and was slower in each run, although we had estimated a gain of a tenth. We did not
profile it; each call then registers with its context, which allocates. It also noticed a closed connection up to 250 ms later.

The empty receive stays. Go's poller forgets a readiness that came before a read began, so only a reader that never returns could skip it, and TLS cannot be read that way.

**The suspicion was wrong.** A throwaway build had the kernel stamp each reply's arrival (`SO_TIMESTAMPNS`), and measured how long it lay in the socket. At 127,500 jobs/s a take
had a median of 4.8 ms and a p99 of 16.6 ms. Over five periods of 3 s, a reply lay for a median of 0.10 to 0.16 ms, and a p99 of 0.74, 0.80, 0.98, 1.4 and 5.5 ms. So a driver that cost
nothing would gain about a millisecond of the p99, as long as the load has cores to spare. That is one run, on the busy machine. The lean driver's old lead was probably the garbage collector's pauses, which the ballast has since
removed ([main-number.md](../speed/main-number.md)).

## Silence

A request unanswered for 250 ms causes a ping, and 400 ms more of silence a move. Three things add
patience: bytes queued ahead of the ping, a timer that itself fired late (this process was starved,
so the pong may be waiting unread), and slack, which follows recent slow pongs and doubles with each
node that was left for its silence.

With the busiest leader frozen under 3,000 workers at 4,000 jobs/s, the longest wait of any client
was 750 ms, and 115 ms after the node came back (one run).

**Bug: slow nodes still caused a steady stream of reconnections.** A scripted test with 2 s pongs
counted 70 connections in ten minutes. Slack rose only when a pong was slower than the last one, so
equally slow pongs did not renew it, and it ran out between a blocked client's pings. Now every pong
renews it, it outlasts the gap between pings, and quick pongs halve it. The same test counts at most 4.

## Telling a failed finish from an empty bag

`FinishAndClaim` is two operations with one error. Wrapping the claim's error in its own type was
considered, but `if err != nil` would then treat a job that counted as one that failed. So the error
is only ever the finish's, and "no next job" is a nil claim.
