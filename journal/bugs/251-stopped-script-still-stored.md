# 251. A stopped script was stored as done if the worker's signal came 0.1 s later

**Found by** the tester of the fixes of workers.

**How it showed.** 7 or 8 of 8 interrupted jobs of one second were finished.

**Cause.** Bug 122's wait was a twentieth of a job's length, so only jobs of 5 s had the whole 0.25 s.

**Fix.** The wait is the recent jobs' whole length, up to 0.25 s. Jobs that are shorter than the scheduler's delay are still covered only by the witness.

**Test.** `worker.TestAJobsEndWaitsForALateSignal`.

**Cost.** By calculation, a slot does half as many jobs of 2 ms to 0.25 s as with no wait, 80% at 1 s and 95% at 5 s. More `--jobs` fill that time.

**Later.** The waits in the slot and the witnesses gave way to [holding every result](../workers/late-stops.md), which `cli.TestSignalGrace` tests.
