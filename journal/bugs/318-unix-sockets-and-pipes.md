# 318. Children shared the program's Unix sockets and helper pipes

- **Found by.** The tester of clients and connectors.
- **How it showed.** Over half of 200 results were another job's.
- **Cause.** Only TCP connections were closed in children.
- **Fix.** So are connections to named Unix sockets, the pipes that the program reads as files, the input of a helper whose output is one of those, and the receiving side of a two-way `multiprocessing.Pipe`. See [the design](../python/python-children.md#connections).
- **Test.** `test_only_a_lone_child_may_ask_the_program_s_helpers`, `test_only_a_lone_child_may_use_a_unix_connection_and_all_may_use_a_pair`.
- **Cost.** With several processes, such a function fails until it starts its own helper, even if it took turns by a lock.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
