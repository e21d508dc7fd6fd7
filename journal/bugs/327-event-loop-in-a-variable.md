# 327. Children shared an event loop that the program kept in a variable

- **Found by.** The tester of clients and connectors.
- **How it showed.** A campaign hung with 6 of 160 jobs done.
- **Cause.** All children had the loop's one epoll descriptor and wake-up socket.
- **Fix.** Each child gives every idle asyncio loop a new selector, wake-up socket and default executor.
- **Test.** `test_each_child_has_its_own_workings_for_an_event_loop_in_a_variable`.
- **Cost.** None. A loop of uvloop is native, and is not renewed.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
