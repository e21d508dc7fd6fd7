# 2420. A move passes a quota on all its shards at once

- **Found by.** A reading of the growth gate, which admits a move without a size. No release has it.
- **How it showed.** A move of a keyed bag put 7.7 MiB into a space with a quota of 1 MiB. It could have been 16 MiB.
- **Cause.** Since moves run in steps, one request takes a batch on every shard. Each found the target below its quota, and none saw the others' batches.
- **Fix.** A shard's batch is its share of the room that the target has left, where it was its share of 16 MiB.
- **Test.** `test.TestAMoveFromManyShardsStopsNearItsTargetsQuota`.
- **Limit.** Each shard still takes at least one tuple, and several moves at once can each use the same room.
