# 2300. A replica that had mended ended the disputes of other shards

**Found by** the independent checker, with the first scenario that made the fault check's rig run `node catch-up`.

**How it showed.** One disk of three was put back, and another node had been down for what it lacked. `status` asked for `node catch-up`, but a moment later the shard answered a read without it. Had the newer history been a rehearsal's clone, it would have overwritten the originals. That needs a shard in which the newer node has no later entry, or which has a majority with the newer history.

**Cause.** The older disk's replica of such a shard mends at once, and then answers with an ancestry of one start. The newer node took that answer for the whole disk's, and witnessed the start. That ended its proof that the disk was older, in every shard. The tests had later entries in all their shards, and `models/clones.pml` has one group.

**Fix.** An answer with one start is not witnessed. The proof ends with the node's own asks after `node catch-up`, or once both nodes doubt nothing.

**Tests.** `consensus.TestAReplicaThatHasMendedEndsNoDisputeInAnotherGroup`, and the scenario `TestARestoredDiskBesideANodeThatWasDownWaitsForTheOperator`.

**Cost.** None. No message changes, but a node of 0.5 still drops its own proof.
