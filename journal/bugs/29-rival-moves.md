# 29. Two moves with different priorities chase each other

**Found by** a record of requests under faults.

**How it showed.** Two moves of 2,000,000 tuples each printed over 13 million, and ended only by luck.

**Cause.** A move repeats until no match is left to change, and each of the two made new matches for the other. So do moves between two spaces in opposite directions.

**Fix.** Before each batch, the gateway asks the leader of shard 0 for the move's turn. A move waits for an earlier one if either's target is the other's source, their targets differ and their patterns may overlap.
A turn ends with its move, or after 3 idle seconds. A lock on each shard would not do: in a keyed space the rivals would swap shards.
Turns are not replicated. After an election the first to ask goes first, and while that leader is silent moves go on without turns, so a dead shard stops no other. Bugs [257](257-feeder-blocks-other-moves.md) and [261](261-moves-chase-without-shard-0.md) changed both rules.

**Tests.** `leader.TestRivalMovesTakeTurns` and `gateway.TestAMoveWaitsForItsTurnButNotForASilentLeader`.

**Cost.** One unlogged call of cluster version 3 for each batch. A move that is left unfinished holds its rivals up for 3 s.

The moves' turns were replaced by [steps](../requests/steps-of-moves.md).
