# 305. Children lost a context variable that held a large table

- **Found by.** The tester of the last fixes.
- **How it showed.** With 120,000 numbers in the variable, all 20 jobs used its default, in silence. It came with the fix of 298.
- **Cause.** The search for a connection takes anything of over 100,000 objects for one.
- **Fix.** For a context variable, only a connection that is found counts. One that lies behind more objects than that stays shared.
- **Test.** `test_children_keep_a_large_table_in_a_context_variable`.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
