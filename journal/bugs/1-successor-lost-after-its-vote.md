# 1. A replacement that failed while it copied stopped shards for good

**Found by** the reviewer of replication, who wrote none of it.

**How it showed.** One of three machines lost its folder, rejoined empty, and failed again during the copying. Between 3 and 12 of 64 shards never had a leader again,
although both other nodes had every tuple. A dead node's spare did the same, and so did a zone that failed during a move within it.

**Cause.** A move gave the successor its vote, and removed the old voter a commit later. In between there were four voters, and the two sound ones were no majority.

**Fix.** The two change places through a joint membership, in which the voters that stay are a majority. It can end either way, so the old voter still keeps its copy until
its successor has proved itself. That mends the zone too. [Joint memberships](../cluster/joint-memberships.md) has the design and the model's results.

**Tests.** `cluster.TestAShardOutlivesAReplacementThatFailsAtAnyStage`, `TestAShardOutlivesADeadNodesSpareAtAnyStage` and `TestAShardOutlivesAZoneAtAnyStageOfAMoveWithinIt`
fail at 6, 3 and 12 of their stages without the fix. The simulation has the faults "replacement lost at its vote" and "new node lost at its vote", and `consensus.TestChaosWithJointChanges` goes back and forth.

**Cost.** New membership entries and header fields, so it applies from cluster version 3. A move takes as many commits as before. Going back to the old voter costs an election.
