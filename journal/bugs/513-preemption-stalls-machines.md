# 513. After two preemptions, a healthy machine ran one job at a time

- **Found by** a review of the system at a million slots.
- **Cause.** Two losses made a job a suspect, which runs alone. Preempted jobs return together, at the front of their bag.
- **Fix.** Four losses change nothing. Jobs with more are spread out among ordinary ones, and run alone only from the eighth. See [lost-machines.md](../workers/lost-machines.md).
- **Tests.** `test/lost_jobs_test.go`, and `losses.TestPreemptionIdlesNoMachineAndOnlyKillersAreParked`.
- **Cost.** A job that kills every worker kills six more before it is parked.
