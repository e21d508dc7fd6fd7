# 3034. One broken worker failed healthy futures while the others ran long calls

- **Found by** the tester who tried what the journal admits.
- **How it showed.** Six of eight calls of 100 s ended with the exception of a worker that lacked a file. None had run on the healthy worker.
- **Cause.** A worker stopped leaving a call to others once they had finished nothing for a minute, and counted its own second failure as another worker's. A listing that failed also counted as one without workers.
- **Fix.** An exception [waits for another worker](../workers/whose-fault.md#where-a-retry-runs) for as long as there is one, or the cluster does not say.
- **Tests.** `TestNoTimerLetsAnExceptionStand` in `health`, and `test_an_exception_waits_for_a_busy_worker`.
- **Cost.** A future that raises waits until a busy worker has a free slot.
