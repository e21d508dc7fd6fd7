# 292. Broken workers with one or two jobs each parked them, and all exited with 0

- **Found by.** The tester of admitted remainders.
- **How it showed.** Sixteen workers parked 16 of 32 healthy jobs.
- **Cause.** Counts under 3 were left out of the fleet's sum.
- **Fix.** A worker that fails a new job when none is waiting counts the campaign. It ends with an error if more than 7 were left, and nobody finished any of them. From its third new job on, 7 more parked jobs are enough. See [the design](../workers/verdicts.md).
- **Cost.** A read for each first failure, and a count if that finds no job.
- **Left to bug 293.** Workers with one or two failures each still succeed if a good job ends after those, or if they met a time limit. Scattered bad jobs look the same.
- **Test.** `TestAFleetThatParksOneLastJobEachIsNoSuccess`, its Python twin, and "a fleet that breaks with one job each" in `testdata/scenarios/verdicts.json`.
