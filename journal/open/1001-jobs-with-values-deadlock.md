# 1001. Jobs that put values deadlock

- **Found by.** The testers of HTTP and access, and of groups, caps and values.
- **How it showed.** 6,000 jobs of 50 values each stopped for good at a shard's 250,000 puts. Sixteen jobs of 30 MB stopped for good on a disk of 400 MiB, beside a drain.
- **Cause.** A job kept its values while it waited for room, and nobody else could list or delete them.
- **Fix.** From version 5, a job's own values do not count against it at the shard's limit. A node whose disk stays full asks every shard for the jobs that hold values there. If those are what keeps it full, it has the youngest half taken back, at no cost in tries. The oldest is spared, so one always ends. This needs nothing of the libraries, and covers pipes and sealed values too.
- **Test.** `TestAJobGoesOnPuttingAtTheShardsLimit`, the simulation's `TestJobsWhoseValuesFillTheDisksAllEnd`, `TestOnlyTheYoungestJobsAreTakenBackAndOnlyIfThatMakesRoom` and `models/stuck_jobs.pml`.
- **Cost.** The cluster can now end a claim early, and that job's work is done again. Three workers of 16 slots needed 132 runs for 48 jobs on a disk that holds about 22. A job is first left to wait for as long as it had run, up to ten minutes. A command whose `value put` fails for this counts in its worker's streak of failures, as after any take-back.
- **Tried and taken out.** A put deleted its pieces after some seconds of `disk_full`, and started again. The case still hung on sealed values, whose finishes were refused.
- **Not built.** Letting the oldest job use the reserve would endanger drains, and fails for values larger than it.

**Open.** A tester showed that the spared job need not end, since no room is kept for it. With 64 slots and 400 MiB, none of 150 jobs finished in 100 s. Admit only the survivors' puts until one has finished.
The same tester found bug 1270: `charge` counts a taken-back job's failed put against its worker, which then exits as broken. The fix stays, since the deadlock was worse.
