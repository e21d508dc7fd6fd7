# 1644. Restoring the environment costs a cached loader its variable

- **Found by.** The tester of the Python client.
- **How it showed.** A function with `mock.patch.dict("os.environ")` after the loader, or `setdefault` before it, saw the loader's value only in its first call.
- **Cause.** The fix of 1562 took a variable for the call's own if the call had written it at any time.
- **Fix.** A value belongs to the code that first gave it to that variable during the call. To let the last write of installed code win was not chosen: a library that restores the environment would make the call's own variables last.
- **Test.** `test_a_restored_variable_belongs_to_the_code_that_first_set_it`.
