# 335. While 0.2 led the catalog, `/readyz` stayed good although shards had no leader

**Found by** the second tester of the operator's tools, from a lead of the tester of the servers' fixes.

**How it showed.** 15 s after four of eight shards had lost their majority, an upgraded gateway gave 200.

**Cause.** Since [162](162-ready-with-no-leader.md), a node that hears from the catalog doubts only the shards that the catalog's leader calls silent. A leader of 0.2 calls none so.

**Fix.** Before cluster version 3, a node asks the leaders of all shards that it does not hold, as it does while the catalog is down.
In a cluster of over 128 nodes, those that are no gateways still ask nobody, since they must not link to every leader.

**Test.** `cluster.TestReadinessFollowsTheLeadersWhileAnEarlierReleaseLeadsTheCatalog`.

**Cost.** During an upgrade, each gateway asks each leading node about once a second.
