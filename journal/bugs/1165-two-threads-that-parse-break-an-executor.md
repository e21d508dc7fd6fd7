# 1165. Two threads that parse break an executor

- **Found by.** A run of the tests of futures.
- **How it showed.** A first `submit` raised `BrokenExecutor`, with "AST constructor recursion depth mismatch".
- **Cause.** `ast.parse` of Python 3.11 is not safe across threads. `submit` parsed the program while the thread of the executor's own worker imported modules, which pytest's hook parses.
- **Fix.** Those modules are imported beforehand, and the library parses under a lock. The lock alone, which was the first guess, did not help.
- **Test.** `test_an_executors_threads_import_none_of_the_library` and `test_threads_that_submit_parse_the_program_in_turns`.
