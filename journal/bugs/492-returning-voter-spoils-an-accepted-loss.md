# 492. A former voter that returns can spoil `node vouch --accept-loss`

- **Found by** the tester of the operator's tools.
- **How it shows.** Two disks go back to snapshots from before the third voter was replaced, while a gateway keeps the later catalog. That voter is started again, and the loss is accepted.
  In about one cluster of three, 7 of 16 shards keep their old terms, and some take no writes while `/readyz` is 200. Restarting all nodes mends the writes, but those shards stay on two replicas.
- **Cause.** A trace showed that the returning node answers the others' vouching in the same 2 ms in which it prunes its replicas by the lost time's catalog. Those shards are then in no doubt, so `SkipLostTerms` passes over them.
  By reading, nodes that remember the lost terms go on believing in their leaders, and `needsSnapshot` refuses the pruned replicas for good.
- **Not attempted.** Skipping terms on trusted replicas too would declare a loss in healthy groups, and let a clone outrank its original, as the attempt at [471](471-returning-node-undoes-a-loss.md) did.
  Keeping the node from answering or from pruning would change ordinary vouching, for a fault that is beyond a minority of disks.
- **Fix.** [`shardline recover`](../cluster/recover.md) judges each shard from the reports of all nodes, while they are paused. One whose replicas lack a move that the catalog knows of is founded again, whether they are in doubt or not.
- **Test.** `cluster.TestAFormerVoterThatReturnsDoesNotSpoilARecovery`, at 27 timings of the return.
