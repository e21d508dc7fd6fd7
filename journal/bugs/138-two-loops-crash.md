# 138. On Python 3.10, two loops in one process crash each other

**Found by** the tester of the Python client.

**How it showed.** `work` raised `AttributeError` within a second.

**Cause.** One loop closed a `Process` while the other's `start` was polling it.

**Fix.** A supervisor closes no `Process`. Only the template does, and it has one thread.

**Test.** Python's `test_a_loop_closes_no_process_that_another_thread_may_be_polling`.

**Cost.** None.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
