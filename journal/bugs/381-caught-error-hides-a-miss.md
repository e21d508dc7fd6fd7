# 381. A function that catches every error took all jobs for bad ones

- **Found by.** A tester of the fixes of Python's children.
- **How it showed.** After one trial call in the program, 20 of 20 healthy jobs were stored as rejected.
- **Cause.** The fix of 359 learned of a missed connection only from an error that left the function.
- **Fix.** A descriptor on the local's type notes the miss itself.
- **Test.** `test_a_function_that_catches_every_error_sets_itself_up_again`.
- **Cost.** None beyond that of 359.

Release 0.4 deleted this fix with the supervisor and its forks. [Its design](../python/python-new-interpreters.md#tests) names the tests that replace those above.
