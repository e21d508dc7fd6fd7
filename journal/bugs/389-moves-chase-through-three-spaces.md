# 389. Three moves in a circle chased each other across a partition

- **Found by** the developer who listed the remainders of earlier fixes.
- **How it showed.** With five nodes cut into a chain, moves of 1,500 tuples through three spaces each moved more than that.
- **Cause.** Only the first shard saw all three, and the gateways reached different ones. Each of a move's own shards sees only two.
- **Fix.** A shard that grants a turn names the move's neighbours, and what feeds those. The gateway looks for a circle among them all. A new move with neighbours asks twice, so that of several that start together one sees the rest. It gives way to any circle, and a running move only to running ones.
  A circle of three is found before its last move's first batch. A longer one, in such a partition, takes about a batch of each further move.
- **Not chosen.** An order by time stamps lets a late arrival displace a running move. Yielding to every neighbour while shard 0 is silent would bring bug 257 back.
- **Tests.** `gateway.TestAMoveWaitsForACircleThatNoOneShardSees` and `TestAMoveWithoutNeighboursAsksForItsTurnOnceASecond`.
- **Cost.** A move with neighbours asks once more at its start. Any other now asks once a second, and no longer for each batch.

The moves' turns were replaced by [steps](../requests/steps-of-moves.md).
