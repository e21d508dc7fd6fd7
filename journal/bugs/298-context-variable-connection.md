# 298. Children shared a connection that was kept in a context variable

- **Found by.** The tester of admitted remainders.
- **How it showed.** About 180 of 200 results were another job's. It came with the fix of 131, since when children keep the caller's context.
- **Cause.** Only `threading.local` objects were searched for connections.
- **Fix.** A child runs in a copy of the context that lacks the variables which hold a connection, by the same rule.
- **Test.** `test_each_child_opens_its_own_connection_in_a_context_variable`.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
