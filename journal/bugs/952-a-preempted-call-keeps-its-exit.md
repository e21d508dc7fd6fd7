# 952. A preempted call keeps its exit as its outcome

- **Found by.** A reading of other systems' bug reports.
- **How it showed.** A handler of SIGTERM exited, and the future raised `SystemExit(143)` for good.
- **Cause.** The child did not know of the signal, so it answered `done` without `hold`.
- **Fix.** A child wraps each handler of a stop signal as it is set, and holds any answer after one has run, under `work` too. A call that then raises fails its try. Handlers in native code are not seen.
- **Test.** `test_an_exit_that_a_signal_caused_is_not_a_call_s_outcome`, and the test after it.
