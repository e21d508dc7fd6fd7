# 1211. A loop at its limit fails while its own jobs run

- **Found by.** The tester of the clients.
- **How it showed.** `jobs(limit=4, until_done=True)` raised `Unfinished` while a pool ran the campaign's four jobs.
- **Cause.** The fix of 927 counted the jobs once, as soon as the last one had been handed out.
- **Fix.** While no job waits and no more are claimed than the loop has running, it waits up to 10 s for them, and then ends without an error, as in 0.4. So it misses jobs that they write later. Waiting without a bound, the first fix, hung `Pool.map`, which lists its jobs before it runs any.
- **Test.** `test_a_loop_at_its_limit_is_not_failed_by_its_own_running_jobs`.
- **Since then.** [Bug 1564](1564-limit-misses-later-jobs.md) reversed this decision.
