# 3018. Python's `jobs` does not park a job whose save has another tag

- **Found by.** A tester of long jobs.
- **How it showed.** Three of 30 such jobs were parked, and the healthy loop ended with `WorkerFailing`.
- **Cause.** The loop yielded each job, whose read of its state then raised.
- **Fix.** It fails such a job without yielding it, as Go's loop does, and the shard parks it at no cost.
- **Tests.** `test_jobs_parks_those_whose_saves_have_another_tag`.
