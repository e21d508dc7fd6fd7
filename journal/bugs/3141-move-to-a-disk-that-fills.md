# 3141. A move to a disk that filled never ended

- **Found by** a tester of replication and storage.
- **How it showed.** Another program filled a new server's disk while it copied its first replicas. Their shards refused writes for good, though all voters had room.
- **Cause.** A full learner holds writes up, and no step of the plan looked at a group that was moving.
- **Fix.** `placement.giveUp` ends a move whose target is full, stays short of room, or reports that a copy did not fit. The replica stays at its source, or goes to a third node if the source lacks room too. Reports have the new flag `Unstored`, since a failed copy is deleted and the free space does not show it.
- **What is left.** A move that must happen, as from a drained server or to a higher number of replicas, waits at its full target until some other node has room. That is [bug 2470](../storage/a-full-server.md).
- **Test.** `placement.TestAMoveIsGivenUpIfItsTargetRunsOutOfRoom` fails without the fix.
