# Where a lone request's time went

One worker's `out` took 0.95 ms, PostgreSQL's 0.68, and three syncs on one disk about 0.3. A timeline of every system call in the three nodes and the
client (`perf record -e raw_syscalls`) showed the rest. A request crosses seven hops between processes, and at each the Go runtime made two or three
`futex` calls to wake other threads, at 12 to 20 µs apiece on this virtual machine. That was about 300 µs a request.

| Cause | Change |
|---|---|
| A reader handed its event to the loop's goroutine, which woke a thread for it | Whoever has an event takes the turn itself, if none is under way (`server/runner.go`) |
| Every `read` and `write` told the scheduler that it might block, which woke the monitor thread | Socket calls that cannot block skip the scheduler (`internal/sys/tcpio`) |

After 8b5bc65 a gateway forwards a request with no `futex` call at all. One worker, old and new in turn on a machine with nothing else on it:
1,008; 867; 1,022 operations a second before, and 1,134; 1,078; 1,389 after.

**Lend always, or only when idle?** I expected a reader that runs a busy node's long turns to starve its socket. With 6,000 workers, lending only while the
halves are joined gave 82,096; 91,096; 102,179 jobs/s, and lending always 93,989; 95,671; 100,421. With 64 it was 12,304; 12,573; 13,110 against 11,796; 11,953; 13,290.
Always is also the simpler rule, so it stayed. Both were switches in one build, which was not kept.

**Not built.** Spinning before sleep would save another 30 µs a hop, but costs a core at the target peak. `O_DIRECT` and `O_DSYNC` were timed in a C loop
with three writers: 230 to 246 µs a sync against 263, too little for a second way of writing the log.

## Reads that bring a witness

A read cost two network round trips: gateway to leader, and the leader's heartbeats. But on three nodes the gateway's own node is a follower. If it was still in the
leader's term after the read began, and the leader is too, they are a majority, and no clock is involved (`consensus/attestation.go`, 8a18e73). The median read
with 64 workers fell from 0.6 to 0.8 ms to 0.45 to 0.55. It does nothing with five replicas, or through a node that holds no replica.

Caching parameters in clients or gateways would remove the read altogether, and with it half of a job's socket work. It needs leases, and so clocks, or a writer
would wait for ever on a silent holder. It was not built.

## The tail was huge pages

With 64 workers, p99 was either 3 ms or 7 to 8, from run to run, even with the data in memory. I blamed the host. It was the first touch of each huge page,
which held the loop for about 5 ms. Huge pages (f2ec4d5) had been kept on thin evidence, and were removed in 2e79e33.

| Data in memory for the first two rows | Huge pages | Small pages |
|---|---|---|
| 64 workers: p99 of a finish, ms | 6.8; 7.4; 7.7; 7.2 | 2.6; 2.7; 2.7; 2.9 |
| 4,000 jobs/s for 20 s: p99 of claim and finish, ms | 5.2 and 7.3 | 1.4 and 2.3 |
| 6,000 workers, thousand jobs/s | 110; 100; 97; 111; 111 | 110; 100; 103; 121; 111 |

## Two more pauses

The target peak saw two changes of leader, made to spread load that one node carried with ease. Busy leaders now stay until their node serves 20,000 commands
a second (f3186be). Each move also cost a tick of 20 ms: callers learnt of the new leader from its first append, greeted it before its first commit, were turned
away, and tried again at their next tick. The greeting now waits for that commit (52b822e).
