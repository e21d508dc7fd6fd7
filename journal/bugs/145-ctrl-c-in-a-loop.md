# 145. Ctrl-C in a `jobs` loop left a job claimed, or cost it a try

- **Found by.** The tester of the Python client, and the reviewer of the clients.
- **How it showed.** Of 1,000 interrupts, about 20 left a claim for good and 40 cost a try.
- **Cause.** Nothing owned a claim between its grant and the `with` block, or between the block's end and its finish.
- **Fix.** The loop knows its latest grant before that arrives, and releases it unless it was yielded. An interrupted `__exit__` releases its job. For an interrupt as `__enter__` or `__exit__` begins, which no `try` can cover, the closing loop finds that frame in the traceback. A job that is dropped after Ctrl-C is released. An ended job no longer runs a finalizer in Python, which swallowed about one interrupt in 1,000.
- **Test.** Python's `test_ctrl_c_at_any_call_of_a_loop_hands_its_job_back`, `test_ctrl_c_costs_no_try_without_a_with_block`.
- **Cost.** A few assignments for each job.
