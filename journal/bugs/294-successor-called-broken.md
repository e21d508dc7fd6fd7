# 294. A healthy worker exited with 4 if the worker that had passed over the bad jobs was killed

- **Found by.** The tester of admitted remainders.
- **How it showed.** All 200 good jobs were done, and only the 12 bad ones parked.
- **Cause.** What the first worker knew was published only when it parked a job.
- **Fix.** A job that is passed over carries a mark, which is evidence for any worker that succeeds later. See [the design](../workers/verdicts.md).
- **Test.** `TestAWorkerTakesOverFromOneThatPassedOverBadJobs`, Python's `test_a_loop_takes_over_from_one_that_passed_over_bad_jobs`, and two rows in `testdata/scenarios/verdicts.json`.
