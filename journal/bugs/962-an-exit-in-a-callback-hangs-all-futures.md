# 962. An exit in a callback hangs all futures

- **Found by.** A tester of Python.
- **How it showed.** A callback read a result that raised `SystemExit`, and no later future ended.
- **Cause.** The standard future catches only `Exception`, so the collector's thread ended.
- **Fix.** On the library's threads, anything that a callback raises is logged.
- **Test.** `test_an_exit_in_a_callback_stops_nothing`.
