# 3035. A native signal handler got half a result stored

- **Found by** a tester who began from the journal.
- **How it showed.** A solver caught SIGTERM 0.2 s before its worker, and returned 2 steps of 8. `work` and futures stored that.
- **Cause.** A child saw only the handlers that Python sets, so its answer did not wait out the signal grace.
- **Fix.** After each job, the child asks the kernel for the handler of SIGTERM, and holds its answer if that is native. Its own `faulthandler` does not count, but one beneath that does.
- **Test.** `test_results_are_held_while_native_code_handles_sigterm`.
- **Cost.** One system call for each job. With a library that keeps a native handler, each result is stored a second later.
- **What is left.** A handler that is removed again before the job returns leaves no trace, which is [bug 387](../open/387-signal-later-than-the-grace.md).
