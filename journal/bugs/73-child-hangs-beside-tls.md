# 73. A child hangs if another thread uses TLS

**Found by** a reading of the journal.

**How it showed.** A child stood in `SSLContext.__new__` for ever, after 64 to 4,448 children.

**Cause.** It was forked while a thread of the program held one of OpenSSL's locks.

**Fix.** Only the template is forked beside other threads, at a moment when they all sleep. If a lock is caught all the same, the deadlock is found and a new
template is made. None of 18,720 children hung. See [the design](../python/python-children.md).

**Test.** Python's `test_no_child_copies_a_lock_that_native_code_holds`.

**Cost.** Other threads pause as `work` starts, for up to 1 s if one of them is computing.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
