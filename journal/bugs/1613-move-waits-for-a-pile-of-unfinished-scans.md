# 1613. A small move waits 20 s for a pile of unfinished scans

- **Found by.** A developer who read the code after the fault check had failed on a move of 19.7 s. That run was not traced, so it may have had another cause.
- **How it showed.** In a leader's test, a connected client read only the first page of a scan each second. The 48th move of three tuples was held.
- **Cause.** Since [331](331-paused-export-lost-to-a-move.md), such views count as live for 10 minutes. They gain copies until they fill the views' memory, and each new leader takes them for just read.
- **Fix.** A move that would wait first drops the oldest idle views, until there is room or 16 are left. An idle view has copies, and this leader has not read it in the last 20 s.
- **Rejected.** Dropping every view that is unread for 20 s would cost a lone slow export its scan, and would not help under a new leader.
- **Cost.** Of over 16 such scans on a shard, the oldest can get `scan_lost` up to 20 s sooner.
- **Test.** `leader.TestAMoveDoesNotWaitForAPileOfUnfinishedScans`.
