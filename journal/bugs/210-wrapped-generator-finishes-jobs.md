# 210. A wrapped generator function finishes every job without running

**Found by** a tester of the clients, as a lead.

**How it showed.** With a generator function behind a lambda or a decorator, every job was finished with no result and no error.

**Cause.** Only a bare generator function was refused, and a function's value is ignored.

**Fix.** If a function returns a generator and has added no result, its job goes back and `work` raises `Invalid`.

**Test.** Python's `test_a_wrapped_generator_function_finishes_no_job`.

**Cost.** None.
