# 397. One space's burst of claims stopped all others if they already held a quarter of the share

**Found by** a tester of the fix of 378.

**How it showed.** On a node of 256 MiB, one space held 12 jobs of 1 MB, and 150 workers of a second claimed at once. A third was refused its one tiny job.

**Cause.** Only what one space held past the whole share was forgiven, so the others' earlier claims counted against the reserve.

**Fix.** Only what spaces have gained since the share became full counts against the reserve. The one that has gained most counts with at most one space's part, since its burst may still have been in the log.

**Test.** `leader.TestABurstOfClaimsLeavesOtherSpacesTheirReserve`, now also beside earlier claims, and with a check that the reserve ends.

**Cost.** A number for each space while the share is full. No format changes.
