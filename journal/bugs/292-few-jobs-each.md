# 292. Broken workers with one or two jobs each parked them, and all exited with 0

- **Found by.** The tester of admitted remainders.
- **How it showed.** Sixteen workers parked 16 of 32 healthy jobs.
- **Cause.** Counts under 3 were left out of the fleet's sum.
- **Fix.** A worker that fails a new job when none is waiting counts the campaign. It ends with an error if more than 7 were left, and nobody finished any of them. See [the design](../verdicts.md).
- **Cost.** A read for each first failure, and a count if that finds no job. A fleet whose runs all meet a time limit is still found out only by a worker with 3 such jobs.
- **Test.** `TestAFleetThatParksOneLastJobEachIsNoSuccess`, its Python twin, and "a fleet that breaks with one job each" in `testdata/scenarios/verdicts.json`.
