# 307. Children shared a connection that a context variable kept beside a large table

- **Found by.** The tester of the fix of 305.
- **How it showed.** 185 of 200 results were another job's.
- **Cause.** Only a search of the variable's value kept children off a Unix connection, and it gave up at 100,000 objects.
- **Fix.** Children hang up connections to named Unix sockets as they do TCP ones, wherever those are kept. The search has no limit. See [the design](../python/python-children.md#connections).
- **Test.** `test_only_a_lone_child_may_use_a_unix_connection_and_all_may_use_a_pair`, `test_a_connection_beside_a_large_table_is_opened_anew_with_a_notice`.
- **Cost.** One walk over the calling thread's values as `work` starts. Several children can no longer write to one inherited Unix connection.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
