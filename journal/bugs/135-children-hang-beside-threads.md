# 135. Children hang if the program uses Polars, or prints on another thread

**Found by** a trial of other systems' public bug reports, and the tester of the Python client.

**How it showed.** No job was done and nothing was logged, in one case despite `time_limit`.

**Cause.** A fork copies held locks, and leaves a pool's threads behind. Nothing bounded a child's start.

**Fix.** The template renews the streams' locks. A child that does not start in 30 s is replaced, and the third in a row stops the loop. A deadlocked one is
killed and its job goes back. After a deadlock in Polars, jobs run in new interpreters. See [the design](../python/python-children.md).

**Test.** Python's `test_threads_that_are_printing_or_reading_hold_up_no_child`, `test_a_lock_that_was_held_at_the_fork_costs_no_try`,
`test_a_job_that_is_always_deadlocked_is_parked_with_the_cause`, `test_polars_works_with_the_program_s_variables`,
`test_a_child_that_does_not_start_is_replaced_or_reported`, `test_the_program_s_greenlets_do_not_run_in_its_copies`.

**Cost.** The client depends on cloudpickle. A function that needs Polars loses about 5 s at the start, and each child then has its own copy of the variables.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
