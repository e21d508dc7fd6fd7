# 279. The retry of a move that a full target refused says "timed out"

**Found by** the simulation, with seed 43.

**How it showed.** A move to another space got `timeout`, although its caller had set no limit.

**Cause.** The fix of bug 28 logged the refusal as a cancellation, and only its gateway knew the reason. A retry found just the record.

**Fix.** The `Close` has the new ending `TargetFull`, which is recorded as `disk_full`.

**Tests.** `leader.TestTheRetryOfAMoveThatAFullTargetRefusedLearnsWhy` and `gateway.TestAMoveToAFullShardIsRefusedUnlessAnEarlierCopyHasWon`.

**Cost.** One more ending in logs of cluster version 3.
