# 326. A stopped script of 60 ms was stored as done if the worker's signal came 0.2 s later

**Found by** the tester of clients and connectors.

**How it showed.** 20 and 36 interrupted jobs were finished in five stops.

**Cause.** A quick job waits in full only if a witness has died, and the only witness was signalled with the worker, not with the job.

**Fix.** On Linux each program has a witness of its own, in its process group and session. See [late stops](../workers/late-stops.md).

**Tests.** `worker.TestASignalToAProgramsGroupIsSeenAlthoughTheProgramHidesIt`, `TestAWitnessedProgramGetsWhatAnyOtherWould` and `cli.TestAProgramInheritsItsWorkersDescriptors`.

**Cost.** Two more program starts for each job, about 7 ms on a busy machine where one plain start took 2 ms. One idle process and three descriptors for each running job. Bugs 367 and 372 came of this fix.

**Later.** The waits in the slot and the witnesses gave way to [holding every result](../workers/late-stops.md), which `cli.TestSignalGrace` tests.
