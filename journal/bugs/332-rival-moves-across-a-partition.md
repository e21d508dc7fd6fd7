# 332. Rival moves chased each other if only one of their nodes reached shard 0

**Found by** the tester of clients and connectors.

**How it showed.** With five nodes cut into a chain, two moves of 300,000 tuples had each moved about 3,000,000 after 25 s.

**Cause.** Each took its turn at the first shard that it could reach, and those differed.

**Fix.** A move then also asks for the turn at every shard that its tuples may come from or go to. Two moves that pass a tuple back and forth must both reach its shard, so they meet there.
One that is refused gives up its turns there and waits for a random time, so that two cannot each hold a part for ever.
The first shard stays, since it orders the usual case at once, and alone sees a circle through three spaces.

**Test.** `gateway.TestAMoveWaitsForARivalThatOnlyItsOwnShardKnows`. The other scripts of moves now answer the further calls.

**Cost.** One more round trip for each batch, to as many shards as the pattern has. A shard that has just fallen silent delays a batch by a second.

The moves' turns were replaced by [steps](../requests/steps-of-moves.md).
