# 551. A move beside a dead voter needs the successor

- **Found by** 1 of about 4,600 seeds of `sim.TestLoopsThatWorkAhead`.
- **How it shows.** One voter of three is dead but not yet given up, and a second one is drained. If the successor then fails, the shard stops until it or the dead voter returns.
  Without the move it would have gone on. If both disks are gone, it needs a recovery.
- **Cause.** The joint membership keeps the dead voter and lets the healthy one go. The voters that stay are a majority by count, but not one that answers.

| Option | Outcome |
|---|---|
| Swap only if the voters that stay and answer are a majority ([patch](551-move-beside-a-dead-voter.patch)) | The case passes. But the drain then waits for the dead voter, for ever if no other node can take its place. A machine that is drained because it is about to go would take the majority with it, which the shard survives today. `cluster.TestMemberThatJoinsLaterRefusesTheOldCopy` needs such a drain, and is the one test of that package that fails. |
| Give the successor the dead voter's place first | Not built. The plan must change in the catalog, since a leader only follows it. The shard then has three live voters, and the drained node may fail. But its drain needs one more node to end, and a voter that was only restarting loses its copy. |

The second looks right. Whatever the order, a drain that ends beside a dead voter leaves a shard that needs the successor.
