# 3043. One slow worker set the pace of all retries

- **Found by** the tester of worker loops.
- **How it showed.** Adding a slow worker of one slot turned 18 s into over 90 s, where a tenth of the jobs failed once.
- **Cause.** Any finish elsewhere renewed the wait of every retry.
- **Fix.** A first retry has [a wait of its own](../workers/whose-fault.md#where-a-retry-runs), and none while such retries succeed. A job that fails twice, or has one try left, waits as before.
- **Tests.** `TestASlowWorkerDoesNotSetThePaceOfRetriesThatSucceed` in `health`.
- **Cost.** A job that only another worker can do may lose two tries here, and not one.
