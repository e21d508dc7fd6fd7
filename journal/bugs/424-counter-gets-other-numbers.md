# 424. Jobs that set a generator's counter, or put its state back, got other numbers than a plain loop

- **Found by.** The tester of the fixes of 395 and 396.
- **How it showed.** 6 or 7 of 24 results were right, against 24 in 0.2.
- **Cause.** The fix of 396 took a job that read, set and changed a state for a draw from the shared stream, and seeded anew.
- **Fix.** That is undone, with its second run of the job. A generator whose state a job has read is left alone until the job ends, and after that if the job has also set it.
- **Test.** `test_jobs_that_set_a_counter_or_put_a_state_back_get_a_plain_loop_s_numbers`, `test_children_part_after_a_job_that_has_read_a_state_and_drawn`.
- **Cost.** [396](396-restored-state-repeats.md) and part of [361](361-unseen-draws.md) are open again. Release 0.2 has both.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
