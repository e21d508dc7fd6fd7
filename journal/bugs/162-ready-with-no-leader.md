# 162. `/readyz` stayed good while no shard had a leader

**Found by** the tester of the operator's tools.

**How it showed.** Half a minute after all storage nodes had died, a gateway-only node still gave 200, and `shardline_ready` was 1.

**Cause.** Readiness counted guesses at leaders, and only a local replica ever cleared one.

**Fix.** The catalog's leader tells which shards no leader has reported lately. A node doubts those, or all if it does not hear from the catalog, and asks their leaders itself
(`cluster/leader_check.go`). A shard whose leader stays silent for 3 s counts as leaderless. Taking the catalog's word alone would have let one broken link make every node unready.
In a cluster of over 128 nodes, those that are not gateways do take its word, so that they need no link to every leader.

**Test.** `cluster.TestReadinessFollowsTheLeadersOfShardsThatAreHeldElsewhere`.

**Cost.** No messages in a healthy cluster. While the catalog is down, each gateway asks each leading node about once a second.
