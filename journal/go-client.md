# The Go client: who reads the socket, and when a node counts as dead

One load process holds 6,000 to 60,000 clients and should drive 200,000 jobs/s on 12 cores. That
leaves 60 µs of CPU for a job, which is two requests. The same client must leave a frozen node
within a second, and must not hop between nodes that are only busy.

## Cost of a request

- The caller writes its own frame, and concurrent callers share the next write.
- A slot keeps its request, reply and channel for reuse. Send buffers come from one pool.
- A connection has one timer, left running between requests, instead of one for each request.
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

At 64 to 77 µs a job, 12 cores drive 155,000 to 190,000 jobs/s, which is short of the aim. It has not
been measured on a quiet machine. `client_cores` in a report shows whether the load generator is the
limit, and `--parts` spreads a campaign over more machines.

`Batch` writes a four-field tuple in 55 ns and reads one in 64 ns, with no allocation per tuple.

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
