# 1362. A limited loop waits out its jobs' maximum age

- **Found by.** The tester of the clients.
- **How it showed.** `pool.map` over `jobs(limit=4, until_done=True, max_age=6)` did no job.
- **Cause.** The fix of 1211 waited 10 s for jobs that had not begun.
- **Fix.** It waits at most a quarter of that age. Not waiting at all missed the jobs that running ones write.
- **Test.** `test_a_loop_at_its_limit_leaves_its_jobs_their_maximum_age`.
