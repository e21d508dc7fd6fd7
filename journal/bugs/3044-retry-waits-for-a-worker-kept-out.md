# 3044. A retry waited for a worker that its bag kept out

- **Found by** the tester of worker loops.
- **How it showed.** With `--require-tag v2` and an idle worker of `v1`, a job that failed once took 63 s.
- **Cause.** Every loop with a matching pattern counted as a taker of retries.
- **Fix.** A loop reports when it takes no jobs, which also covers a notice and a limit. Those loops, and silent ones, are left out.
- **Tests.** `TestARetryIsNotLeftToAWorkerThatItsBagKeepsOut` in `test`.
- **Cost.** Workers of release 0.6 do not report that, and still count.
