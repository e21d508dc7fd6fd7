# 237. The first read after a relative seek returns other bytes

**Found by** the tester of the fixes of Python's workers.

**How it showed.** A job stored record 4999 for record 0.

**Cause.** The seek moved the shared position, and the read then reopened the file at the program's old one.

**Fix.** Any seek but one to the very end gives the child its own position first. After that one, or a write, the child remembers where it stood.

**Test.** Python's `test_a_relative_seek_holds_for_the_first_read`.

**Cost.** One more system call for each write to such a file.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
