# 3045. A misspelt `--read` waited for ever in silence

- **Found by** the tester who worked as a chemist would.
- **How it showed.** The worker held a job for each slot, and printed nothing in 170 s.
- **Cause.** The wait for a read had no log line.
- **Fix.** Go's loop and Python's `jobs` name the reads that have no match, once. They still wait, since a parameter may be on its way, and an idle limit ends a loop only when no job is left for it.
- **Tests.** `TestAWorkerSaysWhichReadItsJobsWaitFor` in `test`, and `test_a_loop_says_which_read_its_jobs_wait_for`.
