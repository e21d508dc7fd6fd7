# 430. After an accepted loss, a learner from the lost time became a voter, and its shard stopped

- **Found by.** The tester of the fixes of the catalog and the log.
- **How it showed.** As in 429, on shards that had only a write or two in the lost time. Only 14 to 49 of 200 bags took a write.
- **Cause.** The group gave the node the same ID again. The old replica acknowledged its own commit index, was promoted, and could then take no entry.
- **Fix.** Across a loss, a replica is credited only with entries whose terms were compared, and is deleted once one differs. Nor can such a replica delete others by the members that it remembers, which I found by reading. See [accepted losses](../cluster/accepted-losses.md#replicas-of-the-lost-time).
- **Tests.** `consensus.TestAReplicaOfTheLostTimeIsReplaced`, `TestAVoterOfTheLostTimeDeletesNoReplica` and `TestAVoterInDoubtTakesNoMembershipFromTheLostTime`.
- **Cost.** A few comparisons of terms for each message. Two messages between replicas carry a term in a field that was zero, which earlier releases ignore.
