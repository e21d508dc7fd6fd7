# 480. After every replica of the catalog had gone back in time, space IDs repeated

- **Found by** the tester of the fix of 451.
- **How it showed.** After an accepted loss, the catalog had two voters. Both went back to snapshots, twice, and a loss was accepted each time. Two spaces got one ID, and a client of the lost one took the other's tuple.
- **Cause.** Only a rebuild skipped IDs, and none happened. The two replicas vouched for each other, so the catalog was in no doubt. No node can tell that all replicas went back alike.
- **First attempt.** The finder read the cause as the IDs' floor, which grew more slowly than the skip of a rebuild. That was true, and it now grows by 2^24 a period (`catalog.TestTwoRebuildsOfARebuiltCopyShareNoSpaceID`), but the case still failed.
- **Fix.** From cluster version 3 on, the catalog's leader logs a least ID with each change that can give one out (`State.Dated`). It rises by one a millisecond from the generation's floor.
- **Rejected.** Raising the floor only at an accepted loss: nothing tells the operator to give that command, since the catalog serves at once.
  Raising it as fast as a rebuild's floor: an old catalog that was only cut off would pass its successor's IDs, and its nodes would take those spaces for dropped.
- **Tests.** `cluster.TestSpaceIDsDoNotRepeatAfterEveryReplicaOfTheCatalogWentBack`, and two in `catalog/proposals_test.go`.
- **Cost.** A new space's ID has 11 digits or more, and takes 9 bytes in a request instead of 1.
- **Limits.** IDs still rise by one, and so can repeat after such a return, while the last one is ahead of the clock. That follows a clock that was ahead. It also followed a restore, which was [494](494-space-ids-repeat-after-a-restore.md).
  The catalog's versions and epochs still repeat when all its replicas go back. The guarantees cover only a minority of disks.
