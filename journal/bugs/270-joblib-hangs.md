# 270. Children hang if the program has used joblib

**Found by** the tester of the fixes of Python's workers.

**How it showed.** No job was done in 70 s, and nothing was logged.

**Cause.** A child inherited joblib's executor without its thread, and polled it for ever.

**Fix.** A child forgets that executor, so joblib makes a new one.

**Test.** Python's `test_no_child_has_joblib_s_executor`.

**Cost.** None. Other code that polls for a missing thread is ended only by `time_limit`.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
