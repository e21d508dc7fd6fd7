# 269. Children share the program's event loop

**Found by** the tester of the fixes of Python's workers.

**How it showed.** A campaign hung with 5 of 8 jobs done.

**Cause.** asyncio keeps the current loop in a `threading.local`, so children took each other's wake-ups.

**Fix.** That of bug 234: a loop has `close`, so each child starts with none.

**Test.** Python's `test_no_child_has_the_program_s_event_loop`.

**Cost.** None. A loop that the function reaches through a variable is still shared.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
