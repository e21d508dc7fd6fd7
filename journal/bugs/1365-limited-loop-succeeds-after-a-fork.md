# 1365. A limited loop succeeds with work left

- **Found by.** The tester of the clients.
- **How it showed.** After any fork, it ended without an error beside two delayed jobs.
- **Cause.** Every job that it had started then counted as running.
- **Fix.** Jobs that ended in its own process do not count, and delayed jobs and earlier stages are looked at.
- **Test.** `test_a_loop_that_has_passed_jobs_on_fails_at_its_limit_if_others_are_left`.
