# 1211. A loop at its limit fails while its own jobs run

- **Found by.** The tester of the clients.
- **How it showed.** `jobs(limit=4, until_done=True)` raised `Unfinished` while a pool ran the campaign's four jobs.
- **Cause.** The fix of 927 counted the jobs once, as soon as the last one had been handed out.
- **Fix.** While no job waits and no more are claimed than the loop has running, it waits for them.
- **Test.** `test_a_loop_at_its_limit_is_not_failed_by_its_own_running_jobs`.
