# 374. A third accepted loss stranded the nodes that kept running

**Found by** the tester of the fixes of vouching.

**How it showed.** After two losses from one snapshot, a gateway served 0 of 30 bags.

**Cause.** The fix of [348](348-accepted-loss-takes-terms-back.md) skipped 2^20 terms or to the clock's seconds. A skip from a term near the clock landed 12 days ahead of it, so the next from the same snapshot landed on the same term.

**Fix.** The clock counts microseconds, so no skip lands much more than a second ahead. The catalog's group begins a generation instead ([369](369-accepted-loss-forks-the-catalog.md)).
With that alone the case failed in a new way, since its snapshot is from before the last generation and so has no replica of the catalog. The command now founds the next generation itself in that case.

**Tests.** `cluster.TestEachAcceptedLossPassesTheTermsOfThoseBefore` and `TestALossIsAcceptedForADiskFromBeforeTheLastRenewal`.

**Cost.** Terms have 16 digits afterwards, which JSON's numbers still hold exactly.
