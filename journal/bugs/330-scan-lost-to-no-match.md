# 330. After an election, a scan was lost because a tuple of its name that was no match had been moved

**Found by** the tester of clients and connectors.

**How it showed.** A scan of `("result", "A", ?int)` got `scan_lost` after a move of `("result", "B", ?int)` and a restart.

**Cause.** The ledger counted replacements by hashes of names and types, which are blind to later fields.

**Fix.** It counts them by the pattern of the move or update, and a scan adds up only the patterns that overlap its own. The list has 256 places. When it is full, the counts of the bags with most patterns
move to the hashed ones, which can only raise a scan's count. An exact answer would need every replaced tuple in the replicated state.

**Test.** `leader.TestAScanOutlivesItsLeaderIfOnlyOtherTuplesOfItsBagWereReplaced`.

**Cost.** A list in the ledger from cluster version 3 on, and a pass over it for each scan that begins on a shard.
