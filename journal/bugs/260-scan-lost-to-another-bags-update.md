# 260. A scan with an open type is lost because another bag was updated

**Found by** the tester of the fixes of reads and moves.

**How it showed.** After an election, a scan of `("result", ?int, ?)` got `scan_lost` because `("best", 1, 9.5)` had been updated.

**Cause.** The fix of bug 27 had one count of replacements for all patterns of an arity that leave a type open.

**Fix.** The ledger also counts by arity and first field, and by arity and first type. The counts are still hashed, and blind to later fields, so a replaced tuple of the same name that is no match can end a scan that has lost its view.

**Test.** `leader.TestAScanOutlivesItsLeaderUnlessMatchesWereReplaced`.

**Cost.** Two more hashes and counters for each replacement, from cluster version 3 on.
