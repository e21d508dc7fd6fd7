# 239. The recovery from a deadlock crashes `space.work`

**Found by** the tester of the fixes of Python's workers.

**How it showed.** `ValueError: Invalid file descriptor: -1`, in 4 of 5 runs.

**Cause.** The supervisor walked the list of templates while the caller's thread added one, and took that one for dead.

**Fix.** It walks a copy of the list, and does not listen to a closed template.

**Test.** Python's `test_a_template_that_is_being_made_is_not_heard`.

**Cost.** None.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
