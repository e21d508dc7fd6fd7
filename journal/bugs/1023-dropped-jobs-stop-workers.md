# 1023. Dropping parked jobs stops healthy workers

- **Found by.** The tester of worker loops.
- **How it showed.** After `parked drop`, the next bad job made every worker exit with 4.
- **Cause.** Every failed job that had vanished counted as finished by others.
- **Fix.** In Go and Python, a streak notes the cluster's tally of removed jobs and its space's ID, and excuses as many jobs as have been removed since. The tally of finishes would not do, since others may be finishing good jobs. A tally that is missing excuses nothing.
- **Test.** `TestDroppedJobsDoNotShowThatAWorkerIsBroken` and `test_removed_jobs_do_not_show_that_a_worker_is_broken`.
- **Cost.** One listing of the bags when a worker begins to doubt itself, and one before it stops.
