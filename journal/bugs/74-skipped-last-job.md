# 74. A `jobs` loop that skipped its last job never ended

- **Found by.** The reviewer of the clients.
- **How it showed.** The job stayed claimed, and the `until_done` loop waited for it.
- **Cause.** A job failed only once nothing referred to it. The generator's variable and the `for` variable did, until another job came.
- **Fix.** The generator keeps no reference. If the loop still waits one lease after it was asked for more, and its caller's frames show that only `for` variables have the job, it fails as dropped. Failing every unended job was rejected, since programs collect batches and feed threads.
- **Test.** Python's `test_a_loop_that_skips_its_last_job_ends`, `test_a_job_that_is_kept_for_later_does_not_count_as_skipped`.
- **Cost.** A weak reference for each job, and a timer for each one that is unended when the next is asked for.
