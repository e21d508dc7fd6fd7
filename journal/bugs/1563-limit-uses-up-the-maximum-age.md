# 1563. The wait at a limit uses up a quarter of the maximum age

- **Found by.** The tester of the fixes.
- **How it showed.** `Pool.map` over `jobs(limit=4, until_done=True, max_age=12)` lost all four jobs of 10 s.
- **Cause.** The fix of 1362 waited a quarter of that age, whether or not the jobs had begun.
- **Fix.** With a maximum age, the loop waits only 0.2 s unless a job has been pickled. If another thread or task has entered one, it waits the usual 10 s, which also narrows [1564](1564-limit-misses-later-jobs.md).
- **Test.** `test_a_loop_at_its_limit_does_not_age_jobs_that_have_not_begun` and `test_a_loop_at_its_limit_awaits_its_threads_whatever_the_maximum_age`.
