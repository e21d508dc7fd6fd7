# 216. Shards that waited to be vouched for kept the others from being rebuilt

**Found by** the tester of the fixes of recovery and membership.

**How it showed.** One of five nodes died and another rebooted. Of the 153 shards that had a leader, 29 stayed at two replicas.

**Cause.** The fix of bug 198 counted the holders that are up, but a node that is up may be unable to vote.

**Fix.** A group whose leader has not reported lately gets no move, and its move takes no place. The planner runs again when that changes.

**Test.** `cluster.TestShardsWithoutAMajorityHoldUpNoOtherRebuild`, with one node dead and one rebooted.

**Cost.** None beyond that of bug 198.
