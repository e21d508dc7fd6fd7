# 3031. Under a time limit, waiting for the cluster cost tries

- **Found by** the tester who audited long faults, and the one who followed up suspects.
- **How it showed.** Jobs that waited in `value put`, `save --wait` or `rd` for an outage or a full disk passed their time limits, and were parked.
- **Cause.** A time limit was always the job's fault.
- **Fix.** A client also tells its worker when a call waits by the cluster's fault. A time-out is excused too if the worker's own connection has met trouble during the run, since the job may have waited for its worker. Python's `jobs` and Go's handlers do the same for their own time-outs.
- **Tests.** `TestAnOutageCostsNoTryUnderATimeLimit` in `cli`, and `test_a_time_out_costs_a_try_only_without_trouble`.
- **Cost.** The limit still stops the run, which starts again from its last save.
