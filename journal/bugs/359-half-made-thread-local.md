# 359. A function that sets itself up for each thread failed every job

- **Found by.** The tester of the Python client's fixes.
- **How it showed.** After one trial call in the program, every job raised `AttributeError`.
- **Cause.** The fix of 308 removed only the connection from a plain `threading.local`, and left the attribute that says "set up". Clearing all would lose settings in silence.
- **Fix.** The child waits for evidence. An `AttributeError` for that very attribute clears the local, and the function is called again. Attributes that it does not set again come back, and then it is called once more.
- **Test.** `test_a_function_that_the_program_has_tried_sets_itself_up_again`.
- **Cost.** Such a child's first job runs up to three times, and counts once. A function that catches the error itself is not helped.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
