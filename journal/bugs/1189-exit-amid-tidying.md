# 1189. `shutdown(wait=False)` leaves values behind

- **Found by.** The tester of the fixes of executors.
- **How it showed.** 13 of 25 programs that ended normally left a value and their executor's sign in the space.
- **Cause.** The executor took itself off the list of what runs at exit before a daemon thread had tidied up, so the exit closed that thread's connection.
- **Fix.** It stays on the list until it has tidied, and a second caller waits for the first. That wait gives up the executor's lock, since a SIGTERM's handler may interrupt a holder of it.
- **Test.** `test_a_program_waits_for_an_executor_that_is_tidying`.
