# 1034. The limit of several spaces counts unstarted jobs

- **Found by.** The tester of worker loops.
- **How it showed.** The worker ended after 11 of 20 jobs when its children left between jobs.
- **Cause.** Single jobs were counted as they began, and never uncounted.
- **Fix.** Single jobs and batches share one count, which ends the worker when that many have run.
- **Test.** `TestTheLimitOfSeveralSpacesCountsOnlyJobsThatHaveRun`.
