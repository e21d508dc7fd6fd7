# 395. Jobs that jumped a shared generator by their own number did not repeat

- **Found by.** A tester of the fixes of Python's children.
- **How it showed.** 9 of 12 results were a plain loop's.
- **Cause.** Since the fix of 361, any jump made the next draw count as one from the shared stream.
- **Fix.** That guess is gone. A job that sets the state is taken to mean it. See [the design](../python/python-children.md#random-numbers).
- **Test.** `test_jobs_that_borrow_a_generator_for_their_own_stream_repeat`.
- **Cost.** Such a job's generator is hashed a few times, and part of [361](361-unseen-draws.md) is open again.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
