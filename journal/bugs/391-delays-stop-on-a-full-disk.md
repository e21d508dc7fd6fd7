# 391. Delays and retries stopped in the last 32 MiB of a disk that their shard needs

**Found by** a review of the fixes of 40 and 364.

**How it showed.** On a lone node with a full disk, a job was released with a delay of 6 s. It appeared 6 s after there was room again. Failed jobs never came back, so `--until-done` hung. 0.2 did neither.

**Cause.** A `Promote` both starts timers and copies due tuples, and none was logged without room for copies.

**Fix.** From version 3, a `Promote` with no budget only starts timers, and is always logged. Due tuples keep pace with takes (`leader/due_room.go`): a space may copy as much as was taken from it on that shard,
so a claim pays for its job's retry, however often. Beyond that a node lends 4 MiB. An allowance alone would only have put off the hang.

**Tests.** In `leader`: `TestADelayStartsAlthoughNothingMayFallDue`, `TestAFailedJobComesBackOnAFullDiskAgainAndAgain` and `TestTuplesFallDueOnAFullDiskAsFastAsTheyAreTaken`.
`TestDueTuplesWaitForRoomToBeCopiedIn` demanded that one tiny job wait. It now has 12 MB fall due, and bounds what is copied.

**Cost.** An addition for each insert and a test for each command, on leaders. Due tuples that nobody takes still wait for room past those 4 MiB, and so do those that fall due after them in their space and shard.
