# 3501. Many nodes that leave at once move shards twice

- **Found by.** CI, in the same way as [3500](3500-short-tries-go-on.md).
- **How it showed.** When six of nine nodes left, up to 10 of 64 shards were handed over again, where the test allows 4. That happened in 10 of 32 seeds. Two of them also moved 5 again when those nodes joined.
- **Cause.** The six drains reach the catalog within about 40 ms, and a plan could fall between them. It then sent replicas and leaderships to nodes that were about to leave. After joins, the last evening-out took a newcomer past its share, which then had only shards to give that had just moved.
- **Fix.** A plan waits until no node has joined or left for 0.25 s, but for a second at most. At rest, the planner first looks for hand-overs and chains that take no node past its share and move no shard again. [The design](../cluster/hand-overs.md#many-nodes-at-once) has what lost.
- **What is left.** Drains that begin seconds apart can still move a shard twice. So can joins that leave a newcomer with replicas only of shards that have moved.
- **Test.** `sim.TestAChangeOfMembersSeldomHandsAShardOverTwice` is strict again.
