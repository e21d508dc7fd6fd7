# 344. A table that did not fit kept the last of the disk, so nothing could be freed

- **Found by** the fixer of full disks, with a follower whose disk was smaller than the others'.
- **How it showed.** After `space empty`, the follower stayed at 4,096 free bytes and every `out` was refused. Even a checkpoint of 3 KB failed.
- **Cause.** Pebble does not close a file whose last sync fails. The failed table was deleted but stayed open, and kept its 4 MB until the garbage collector found it, which takes minutes on an idle node.
- **Fix.** A table's file is closed at its first failure (`store/buffered.go`). Checkpoints also leave a little room to smaller ones; see [records and ballast](../storage/records-and-ballast.md).
- **Tests.** `TestATableThatDidNotFitIsClosedAndSoGivesItsRoomBack` and `TestCheckpointsLeaveRoomForTheOneThatDropsASpace` in `store`.
- **Cost.** None.
