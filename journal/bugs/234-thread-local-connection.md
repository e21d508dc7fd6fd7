# 234. Children share a connection that is kept in a `threading.local`

**Found by** the tester of the fixes of Python's workers.

**How it showed.** 355 of 400 results were another job's answer.

**Cause.** Since bug 131's fix, children keep the calling thread's local values.

**Fix.** A child starts a `threading.local` as on a new thread if its values lead to anything with `close`, `disconnect` or `fileno`. Those that hold only
settings stay. The old values are kept alive, so that no finalizer ends the program's session.

**Test.** Python's `test_each_child_opens_its_own_thread_local_connection`.

**Cost.** A walk over those values as a child starts. Context variables and gevent's locals are not examined.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
