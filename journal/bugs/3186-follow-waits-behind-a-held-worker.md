# 3186. `follow` waited for ever behind a worker that Slurm held

- **Found by** the tester of buckets, clouds and Slurm.
- **How it showed.** A prolog failed once. All jobs waited beside idle machines, without a word.
- **Cause.** Every job in the state `PENDING` counted as a worker that would start.
- **Fix.** `follow` reads the reason. A job that is held, or can never fit, is withdrawn and counts as a failure. A job of several partitions shows the reason of only one, so it is awaited. While none runs, the reasons are logged.
- **Tests.** `TestWorkersThatCannotStartAreReplacedAndCountAsFailures` and `TestAWorkerThatMayYetStartIsAwaitedWithItsReason`.
