# 328. Children hung inside the program's `with joblib.Parallel(...)`

- **Found by.** The tester of clients and connectors.
- **How it showed.** No job was done in 70 s.
- **Cause.** The block's backend kept its own reference to the executor, whose thread is missing in a child.
- **Fix.** A child is outside every such block, so each call finds workers of its own.
- **Test.** `test_no_child_is_inside_joblib_s_parallel_block`, and `test_joblib_works_inside_the_program_s_parallel_block` where joblib is installed.
- **Cost.** None.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
