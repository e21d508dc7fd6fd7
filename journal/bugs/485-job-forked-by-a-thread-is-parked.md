# 485. A job that a thread forked after its loop had moved on was failed as skipped

- **Found by** the tester of the fix of 478, which caused it. It was in no release.
- **How it showed.** A loop gave each job to a thread, which started a process for it 0.1 s later. The last job was failed at each try while its process ran, and was parked.
- **Cause.** 474 counted every later fork as passing the job on, and 478 none. A count of forks cannot tell which of them had the job.
- **Fix.** That is decided at each fork. It passes on every job but those that only a waiting `for` has at that moment (`_hand_over._before_fork`). In doubt a job counts as passed on.
- **Test.** `test_a_job_that_is_forked_after_its_loop_has_moved_on_stays_claimed` in `test_loops.py`.
- **Cost.** While a loop waits with an unended job that was not passed on, a fork looks at its frames, and may search the heap.
