# 3480. A failed program's last restart file was saved although it had printed

- **Found by** `cli.TestRestartFiles`, which failed once on busy cores.
- **How it showed.** A state that followed a result was stored, so a resumed run would have lacked that result.
- **Cause.** After a failure the worker closes the output at once. If its collector had not run yet, nobody had seen the bytes. Release 0.6 has the same lines.
- **Fix.** The worker looks at the pipe before it closes it.
- **Test.** `worker.TestOutputThatWasNeverCollectedCountsAsPrinted`.
