# 340. With over 500 processes, `select` failed in jobs

- **Found by.** The tester of clients and connectors.
- **How it showed.** 103 of 600 jobs raised `ValueError`, with up to 1,230 open files.
- **Cause.** Each child kept the template's two pipes to every earlier child.
- **Fix.** It closes them as it starts.
- **Test.** `test_no_child_holds_descriptors_for_its_siblings`.
- **Cost.** None.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
