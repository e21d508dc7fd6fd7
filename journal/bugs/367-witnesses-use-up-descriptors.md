# 367. `work --jobs 256` ran out of 1,024 open files

**Found by** the tester of the remaining fixes.

**How it showed.** The worker exited with 2, where 0.2 did all jobs.

**Cause.** Bug 326's witnesses take three descriptors for each running job, and more while it starts.

**Fix.** Programs get witnesses only with up to 64 slots, and if the limit of open files has room. Otherwise every job's end waits the whole 0.25 s, which needs no witness. See [late stops](../workers/late-stops.md).

**Test.** `cli.TestWorkRunsManyProgramsUnderALowLimitOfOpenFiles`.

**Cost.** Each slot of such a worker does at most four jobs a second.

**Later.** The waits in the slot and the witnesses gave way to [holding every result](../workers/late-stops.md), which `cli.TestSignalGrace` tests.
