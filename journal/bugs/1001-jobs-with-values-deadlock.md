# 1001. Jobs that put values deadlock

- **Found by.** The testers of HTTP and access, and of groups, caps and values.
- **How it showed.** 6,000 jobs of 50 values each stopped for good at a shard's 250,000 puts. Sixteen jobs of 30 MB stopped for good on a disk of 400 MiB, beside a drain.
- **Cause.** A job kept its values while it waited for room, and nobody else could list or delete them.
- **Fix.** From version 5, a job's own values do not count against it at the shard's limit. A node whose disk stays full asks every shard for the jobs that hold values there. If those are what keeps it full, it has the youngest half taken back, at no cost in tries. The oldest is spared. This needs nothing of the libraries, and covers pipes and sealed values too.
- **Test.** `TestAJobGoesOnPuttingAtTheShardsLimit`, the simulation's `TestJobsWhoseValuesFillTheDisksAllEnd`, `TestOnlyTheYoungestJobsAreTakenBackAndOnlyIfThatMakesRoom` and `models/stuck_jobs.pml`.
- **Cost.** The cluster can now end a claim early, and that job's work is done again. Three workers of 16 slots needed 132 runs for 48 jobs on a disk that holds about 22. A job is first left to wait for as long as it had run, up to ten minutes.
- **Tried and taken out.** A put deleted its pieces after some seconds of `disk_full`, and started again. The case still hung on sealed values, whose finishes were refused.
- **Not built.** Letting the oldest job use the reserve would endanger drains, and fails for values larger than it.

## Many slots

A tester then showed that none of 150 jobs finished in 100 s, with 64 slots and 400 MiB. That had three causes.

| Cause | Fix | Outcome |
|---|---|---|
| The jobs that were taken back filled the room again at once. | Their shard admits only as many holders of values as it spared, and lifts that limit over a minute. | Alone, still none of 150. |
| Jobs that were claimed together were taken for a batch, so as few as one went back. | Once any of the oldest must go, they are halved too. | 71 of 150 in 90 s, on a busy machine. |
| A wait for a first put counted as time that the job had run, so each stall was about twice the last. | A job's wait starts at its first refusal. | Without it, 32 of 40 simulated jobs were left after 15 minutes. |

The limit is only in the leader's memory. After an election the disk may fill once more. For up to a minute, it can refuse a job's first put although the disk has room.
