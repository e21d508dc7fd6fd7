# 3460. One bad job killed restarted workers without end

A tester of this round's fixes saw a bad job of higher priority kill 49 Python workers in 30 s, while none of 20 good jobs was done. Go did the same.

**Cause.** The fix of 3321 made such a failure free, with no delay and no bound, for as long as another worker was in a far longer run.

**Fix.** That excuse now holds only for a job that has lost no try. Python leaves out the one try that rule 2 takes on any machine. An urgent job that gets the same mark again is delayed by twice the mark's age, so a new worker can finish another job and then charge this one.

Delaying every such job, or the last one, was tried first. It left the healthy worker idle, so the broken one seemed alone, and the scenarios parked up to 2 of 40 good jobs.

**What remains.** A bad job that no worker meets after a success looks just like a broken machine. It starves nothing, but kills new workers until the long run ends. A good job that has already lost tries elsewhere can lose the rest to a broken worker during a long run.

**Tests.** `TestALongRunElsewhereDoesNotLetOneJobKillEveryNewWorker` and `test_a_bad_job_is_parked_beside_a_long_run`.
