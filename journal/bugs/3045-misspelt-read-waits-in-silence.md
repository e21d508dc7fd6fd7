# 3045. A misspelt `--read` waited for ever in silence

- **Found by** the tester who worked as a chemist would.
- **How it showed.** The worker held a job for each slot, and printed nothing in 170 s.
- **Cause.** The wait for a read had no log line, and no end while the job was claimed.
- **Fix.** Go's loop and Python's `jobs` name the reads that have no match, once. The worker stays, since a parameter may be on its way. But after 10 s, its job goes back to the front of the bag and its slot rests for 0.2 s, so a worker that waits gets the job. A delay or the back of the bag would have changed the order of a lone slot's jobs. The limit applies only once a probe has found no match, since a large match may take longer to come.
- **Cost.** A fleet that waits for a parameter returns and claims each job every 10 s, where it renewed it.
- **Tests.** `TestAWorkerSaysWhichReadItsJobsWaitFor` and `TestAWorkerWithAMisspeltReadLeavesItsJobsToOthers` in `test`, `test_a_loop_says_which_read_its_jobs_wait_for` and `test_a_loop_with_a_misspelt_read_leaves_its_job_to_others`.
