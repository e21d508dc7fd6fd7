# 261. Rival moves chase each other while shard 0 is down

**Found by** the tester of the fixes of reads and moves.

**How it showed.** Two moves of 2,000,000 jobs on a healthy shard each moved over 11,000,000.

**Cause.** Only shard 0 kept turns, and a move went on without one when that was silent.

**Fix.** A move asks the first shard that answers, passing over those that its gateway knows to be stuck. Only after three silent leaders does it make a batch without a turn; by the next batch those count as stuck. Gateways that reach different shards, as across a partition, can still disagree.

**Test.** `gateway.TestAMoveWaitsForItsTurnAtTheNextShardWhileTheFirstIsSilent`. `TestAMoveWaitsForItsTurnButNotForASilentLeader` now expects the next shards to be asked.

**Cost.** The first batch after a failure may wait 3 s instead of 1 s.

The moves' turns were replaced by [steps](../requests/steps-of-moves.md).
