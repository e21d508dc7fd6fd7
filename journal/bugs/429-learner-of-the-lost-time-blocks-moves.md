# 429. After an accepted loss, learners from the lost time were never filled

- **Found by.** The tester of the fixes of the catalog and the log.
- **How it showed.** A node had begun to replace a dead one when the loss came. Afterwards `node remove` never ended, and up to 32 of 32 shards stayed on two live replicas.
- **Cause.** A replica's ID is the index of the entry that added it. The group went back and gave the node a lower ID, and the node took that for an earlier replica's. The record of a replica that was removed in the lost time did the same.
- **Fix.** A snapshot from after the loss overrules a replica, or the record of its removal, from before it. See [accepted losses](../cluster/accepted-losses.md#replicas-of-the-lost-time).
- **Tests.** `consensus.TestAReplicaOfTheLostTimeIsReplaced` and `TestARemovalInTheLostTimeKeepsNoReplicaOut`.
- **Cost.** The log's record of a removed replica now has a term, which earlier releases ignore.
