# 426. A child repeated its first job, which then passed its time limit

- **Found by.** The tester of the fix of 380.
- **How it showed.** Jobs of 1.2 s with a limit of 2 s were all parked. Without a limit, 12 jobs wrote 16 tuples by `space.out`.
- **Cause.** The fixes of 380 and 396 ran jobs again that had succeeded, and the supervisor's clock went on.
- **Fix.** Those repeats are gone. A call is repeated only if it has asked in vain for an attribute that the library took from a `threading.local`, as in 359 and 381. The child then reports that, and the time limit starts anew.
- **Test.** `test_a_job_runs_once_whatever_it_keeps_beside_its_connection`, `test_a_repeat_starts_the_time_limit_anew`. The tests' `once_in_each_child` again fails on a repeat.
- **Cost.** A function that only probes for the program's connection, and does without it, is still repeated once in each child, since it looks like that of 381.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
