# 1378. A hook that logs warnings gets work refused

- **Found by.** The tester of the fixes to clients.
- **How it showed.** A job that warned raised `Invalid`.
- **Cause.** The fix of 1370 carried a bound method in `warnings.showwarning`, whose object had an open file.
- **Fix.** Hooks for messages are not unwrapped.
- **Test.** `test_a_hook_that_logs_warnings_refuses_no_call`.
