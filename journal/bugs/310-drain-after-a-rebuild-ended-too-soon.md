# 310. After `rebuild-catalog` from an old copy, `node drain` and `node remove` succeeded for nodes that shards still needed

**Found by** the second tester of the operator's tools. It is what [217](217-rebuild-forgets-later-nodes.md) left.

**How it showed.** Both commands ended within a second for nodes that had joined after the copy, and nothing had moved. With two of them switched off, a shard had lost its majority.

**Cause.** The commands wait for the catalog's count of a node's replicas. A rebuilt catalog knows none of the moves that its copy missed, whether to later nodes or to earlier ones.

**Fix.** A rebuild marks every shard as unconfirmed, until its leader reports that it has exactly the catalog's voters. Meanwhile any node counts as holding those shards, and none is forgotten.
A leaving node that says that it has no replica at all is excepted, so a shard that is down for good blocks no other drain.
Having later nodes list their replicas as they rejoin would have missed earlier nodes, and those that are down.

**Tests.** `cluster.TestADrainAfterARebuildFromAnOldCopyWaitsForReplicasThatTheCopyLacks` and `TestAfterARebuildAShardThatIsDownHoldsBackOnlyNodesThatMayHaveIt`.

**Cost.** Two lists and one kind of change in the catalog of version 3. After a rebuild, removing a node that is down waits for every shard to settle.
