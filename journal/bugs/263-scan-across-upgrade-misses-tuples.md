# 263. A scan that began before the upgrade misses tuples that are moved after it

**Found by** the tester of the fixes of reads and moves.

**How it showed.** It ended with success after 1,000 of 3,000 tuples.

**Cause.** A cursor from before cluster version 3 names no view, and opened a fresh one without any check.

**Fix.** Such a cursor gets `scan_lost` if the shard has counted any replacement for its pattern, since all of those came after it.

**Test.** `leader.TestAScanFromBeforeVersion3GoesOnUnlessMatchesWereReplaced`.

**Cost.** None.
