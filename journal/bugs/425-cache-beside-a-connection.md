# 425. A cache beside a thread's connection failed every job

- **Found by.** The tester of the fix of 380.
- **How it showed.** After a trial in the program, 0 of 24 jobs were done. A token's expiry, a scratch folder, a time and a generator did the same.
- **Cause.** That fix refused a function whose set-up gave an attribute another value than the program's.
- **Fix.** It is undone. What a child's set-up writes stays.
- **Test.** `test_a_job_runs_once_whatever_it_keeps_beside_its_connection`.
- **Cost.** [380](380-setting-returns-to-its-default.md) is open again, as in 0.2.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
