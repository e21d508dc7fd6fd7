# 80. After `space empty` on a full disk, the disk was never freed

- **Found by** a stress test.
- **How it showed.** One or two of three nodes kept 1.1 GB of an empty cluster, burned a core, and refused most writes, also after a restart.
- **Cause.** Pebble picked a compaction that copied the dropped records without their deletion. It failed for lack of room and was picked again, and the sweep waited behind it.
- **Fix.** While room is short, the store cuts out every large table that has no live key within its bounds, which writes nothing. A read decides that, in its turn among the writes,
  so it also works after a restart, and for drained bags, removed replicas and replaced states. See [a full disk](../storage/a-full-disk.md).
- **Tests.** `TestADroppedSpaceIsFreedWithoutACompaction` and `TestAPurgeSparesKeysThatWereWrittenWhileItLooked` in `store`.
- **Cost.** One seek for each table when a disk becomes short of room. The store may then hold Pebble's virtual tables, which its format already allowed.
