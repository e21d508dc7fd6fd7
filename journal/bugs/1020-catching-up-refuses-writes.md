# 1020. A node that caught up made its shard refuse writes

- **Found by.** A tester who reran the case of bug 168.
- **How it showed.** With over a quarter of each disk free, `out` got `disk_full` for up to 2 s while a node received a copy of its shard.
- **Cause.** The copy paused by a reading of the disk that was up to half a second old. And a compaction may use three quarters of the reserve, while writes were refused at the first reading below all of it.
- **Fix.** The copy gives its own reading to the engine. Room that a compaction will give back no longer makes a disk count as full: its output, tables that wait for deletion, and for up to 5 s those that a view still keeps.
  That ends below an eighth of the reserve, and a disk that is full already must still really gain room. Stopping compactions at the reserve was not tried, since a large one could then never end.
- **Test.** `TestASnapshotThatFindsTheDiskShortTellsTheEngineAtOnce`, `TestACompactionsRoomIsBorrowedUntilItsInputsAreGone` and `TestRoomThatACompactionGivesBackCountsAsFree`.
