# 197. A nearly full node deletes the store that it set aside, although no other copy is sound

**Found by** the fixer of log and store recovery, by reading what else deletes data.

**How it showed.** In a simulated cluster, one node was down and a shard's store was damaged on both others. The one with a nearly full disk deleted its old store within seconds.
A node without room for a salvage sets its sound shards aside too, so damage on every node could have cost all shards.

**Cause.** To make room for the copies, such a node deleted what it had set aside once every shard had a leader. But replicas without state elect a leader too.

**Fix.** It also waits until a snapshot of each of its damaged replicas has been offered, which only a sound store can do.

**Test.** `cluster.TestANearlyFullDiskKeepsWhatItSetAsideWhileNoLeaderHasACopy`.

**Cost.** A nearly full disk stays so for as long as one of its damaged shards has no sound copy in reach.
