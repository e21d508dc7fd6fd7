# 198. Shards without a majority kept the others from being rebuilt

**Found by** the tester of the operator's tools.

**How it showed.** Two of five servers died, and two empty ones were added. Half a minute later, 36 of the 76 shards that had a leader still lacked their third replica.

**Cause.** A node receives at most 16 moves at a time. The planner also gave moves to groups with no majority, and those never end, so they used up every node's places.

**Fix.** A group gets no move while too few of its holders are up to be a majority. A move that has begun takes a place only while a majority of the voters that it began with are up.
The two tests differ because the catalog may not know how far a move has got, and a group that can still move must never be passed over.

**Test.** `cluster.TestShardsWithoutAMajorityHoldUpNoOtherRebuild`.

**Cost.** When such groups come back, a node may briefly have more than 16 moves.
