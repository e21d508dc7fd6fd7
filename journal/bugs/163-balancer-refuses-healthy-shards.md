# 163. HAProxy refused everything when some shards had no leader

**Found by** the tester of the operator's tools.

**How it showed.** With two of four servers dead, a node served 11 of 20 bags, and the balancer none.

**Cause.** The shipped file checked only `/readyz`, which then fails on every node.

**Fix.** `/readyz?shards=any` passes while a node knows a leader for some shard, and the file falls back on such nodes when none is fully ready. `/healthz` would not do,
since it also passes on a node that is stopping, cut off or has not joined. An ordinary election no longer makes `/readyz` fail at all.

**Test.** `server.TestHAProxyServesTheShardsThatStillHaveALeader`.

**Cost.** A second check of each node every second. A node that has lost sight of a leader stays ready for 2 s more.

The fallback was replaced by [2210](2210-balancer-trusts-a-dead-node.md).
