# 155. Ctrl-C under asyncio, and a `Process` that returned, cost jobs a try

- **Found by.** The tester of the Python client. [Go's half](155-timeout-and-close.md) has its own file.
- **How it showed.** Four Ctrl-Cs parked a job, and so did the normal end of a forked process.
- **Cause.** `asyncio.run` turns Ctrl-C into a cancellation, which is counted. Such a process runs no `atexit` handler of its parent's.
- **Fix.** A cancellation is free while asyncio's runner is interrupted, or while KeyboardInterrupt is being handled. A finalizer closes the process's clients once its threads and children have ended.
- **Test.** Python's `test_ctrl_c_under_asyncio_is_always_free`, `test_a_process_that_returns_hands_back_its_jobs_once_its_threads_have_ended`.
- **Cost.** None.
