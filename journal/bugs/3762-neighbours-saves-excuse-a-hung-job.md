# 3762. Neighbours' saves kept a hung job from losing a try

- **Found by** the tester of the fix of [3624](3624-slow-savers-cost-tries.md). No release had it.
- **How it showed.** Beside 31 slots that waited for saves of 16 MB, a job that only slept was handed back at its time limit "after trouble in the cluster".
- **Cause.** A state's wait for its turn was noted as a trouble of the whole worker.
- **Fix.** The session keeps such waits apart. One excuses only a run that was itself waiting for its worker then, for half a second or more. Python's `work` has a connection for each slot, and its `jobs` has no time limit.
- **Test.** `TestAQueuedSaveExcusesOnlyTheRunThatWaitedForIt`.
- **Cost.** A clock reading for each wait of a job for its worker.
