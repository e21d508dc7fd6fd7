# 953. shutdown returns before callbacks

- **Found by.** A tester of Python.
- **How it showed.** A program that saved its results in callbacks lost the last one.
- **Cause.** `concurrent.futures.wait` wakes before the callbacks run.
- **Fix.** A future stays in `_ending` until they have returned, and `shutdown` waits for that.
- **Test.** `test_shutdown_waits_for_the_last_callback`, and `test_random_use_agrees_with_a_process_pool`.
