# 1103. Ctrl-C cancels named calls

- **Found by.** A tester of the clients.
- **How it showed.** One Ctrl-C cancelled all stored calls under `run_in_executor` or joblib.
- **Cause.** Both cancel the futures that they stop waiting for.
- **Fix.** For a named executor that does nothing, as in `map`. asyncio calls the public `cancel`, so it is known by the caller's module.
- **Test.** `test_asyncio_and_joblib_leave_a_names_calls_when_they_stop_reading`.
