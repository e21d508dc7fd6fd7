# 238. Children draw the same numbers with `spawn` or after `gc.freeze`

**Found by** the tester of the fixes of Python's workers.

**How it showed.** 200 jobs drew about 50 different numbers.

**Cause.** Seed sequences were left alone, and the collector does not list frozen objects.

**Fix.** Each child's sequences spawn other streams. Frozen objects are thawed for the search.

**Test.** Python's `test_spawned_and_frozen_generators_differ_between_children`.

**Cost.** In a program that has frozen its objects, `work` freezes the newer ones too.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
