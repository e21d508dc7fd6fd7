# 275. A stopping worker finishes a job whose program it has killed

**Found by** a developer, when `test_a_signal_ends_the_loop_with_results_stored_and_jobs_back` failed once.

**How it showed.** After SIGTERM, the job that waited for `sleep 600` had a result.

**Cause.** By reading: a child and its programs were killed in the order of a set. If the program came first, the child could go on and report the job as done.

**Fix.** The children are killed first.

**Test.** Python's `test_a_child_is_killed_before_its_programs`.

**Cost.** None.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
