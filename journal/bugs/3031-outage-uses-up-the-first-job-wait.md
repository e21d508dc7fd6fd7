# 3031, the same mistake elsewhere. An outage used up the time for a first job

- **Found by** the tester who audited long faults, as a lead from the code.
- **How it showed.** With a node's answers staged by a proxy, a loop ended with `NoJobs` right after the cluster's trouble, which would have held up the load too.
- **Cause.** The 30 s for a first job ran on during an outage.
- **Fix.** They start again at the client's last trouble, in Go's loop, the `wait` command and Python's `jobs`.
- **Tests.** `test_trouble_does_not_use_up_the_time_for_a_first_job`, for both loops.
- **Cost.** A misspelt pattern is reported later while trouble lasts.
