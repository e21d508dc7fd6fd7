# 551. A move beside a dead voter needed the successor

- **Found by** 1 of about 4,600 seeds of `sim.TestLoopsThatWorkAhead`.
- **How it shows.** One voter of three is dead but not yet given up, and a second one is drained. If the successor then fails, the shard stops until it or the dead voter returns.
  Without the move it would have gone on. If both disks are gone, it needs a recovery.
- **Cause.** The joint membership keeps the dead voter and lets the healthy one go. The voters that stay are a majority by count, but not one that answers.

| Option | Outcome |
|---|---|
| Swap only if the voters that stay and answer are a majority | It mends the case, but the drain then waits for the dead voter. A machine that is drained because it is about to go would take the majority with it. |
| Plan the successor for the dead voter's place from the start | It misses a voter that dies during the copy, and a voter that was only restarting loses its copy. |
| **Both** | Chosen. The copy starts at once, and the leader holds back the swap (`cluster/steer_joint.go`). Once the voter has been silent for 5 s, the planner keeps the drained node, and the successor takes the silent one's place (`placement.relieve`). A move that only evens out the nodes just waits. |

**The cost.** A drain beside a dead node ends only once that returns, or a further node can take the replica. It used to end with one spare, and left shards with two live copies.

**Tests.** `cluster.TestADrainBesideADeadVoterDoesNotNeedTheSuccessor` fails without the leader's check, and `TestADrainBesideADeadVoterReplacesThatOneFirst` without the planner's rule.
`TestMemberThatJoinsLaterRefusesTheOldCopy` drained a node beside a dead one, only so that a newcomer would never hear from that. It now cuts the link between the two.
