# 140. `processes=256` runs out of open files

**Found by** the tester of the Python client.

**How it showed.** `work` raised `OSError` under the usual limit of 1,024, and did no job.

**Cause.** The supervisor kept four descriptors for each child.

**Fix.** It keeps two for a forked child, raises the soft limit as far as it needs, and names the hard limit if that is too low.

**Test.** Python's `test_the_limit_on_open_files_is_raised_or_named`.

**Cost.** The program keeps the higher limit.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
