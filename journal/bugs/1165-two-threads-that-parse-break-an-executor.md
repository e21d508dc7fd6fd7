# 1165. Two threads that parse break an executor

- **Found by.** A run of the tests of futures.
- **How it showed.** A first `submit` raised `BrokenExecutor`, with "AST constructor recursion depth mismatch".
- **Cause.** By reading, it parsed the program while the executor's own worker did, and `ast.parse` of Python 3.11 is not safe across threads.
- **Fix.** The library parses under a lock.
- **Test.** `test_threads_that_submit_parse_the_program_in_turns`.
