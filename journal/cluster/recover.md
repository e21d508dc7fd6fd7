# Recovery as a new branch

**Problem.** Release 0.3 accepted a loss in place, one node at a time, with `node vouch --accept-loss` and `node rebuild-catalog`. The groups went back in time while absent nodes remembered the time that was lost:
its terms, replica IDs, catalog versions and starts. [Each of those numbers got its own defence](accepted-losses.md), and each round of testing found another. The last two were [471](../bugs/471-returning-node-undoes-a-loss.md)
and [492](../bugs/492-returning-voter-spoils-an-accepted-loss.md). Neither command said which shards would lose writes.

| Option | Outcome |
|---|---|
| Skip starts as well as terms | Tried for 471. A rehearsal's clone then overwrote its original in 2 of 3 runs. |
| Skip terms on trusted replicas too | Not tried. It declares a loss in healthy groups, and has the same flaw. |
| Rewrite the stopped folders with an offline tool | Not built. It needs a login on every machine, and something must still carry one plan between them. |
| Take a backup of what is left, and restore it | A backup needs every shard's leader, and a restore copies the healthy shards too. |
| **Pause the nodes that answer, make one plan, and enter a new [branch](branches.md)** | Chosen. Absent nodes are strangers, so it does not matter what they remember. |

## Choices within it

| Choice | Why |
|---|---|
| The pause is on disk, and has a ballot | A node that restarts or obeys a second operator would make its report untrue. |
| The command keeps no state | A repeat finds the nodes on both sides of an interrupted run, and makes a further branch of them all. |
| A node is outside a branch only by a report that is newer than that branch | Otherwise [a second run shuts out a node of the first](../bugs/556-two-recoveries-shut-a-node-out.md). |
| Only groups that cannot go on are founded again | The others need no copying, and Raft and vouching still guard them. |
| The source has every entry that any replica has committed | Raft's order of logs is not enough without a majority: a later term may lack a committed entry. |
| A recovered shard serves only with a majority of its usual replicas | Otherwise the next confirmed write would rest on one disk. |
| The other replicas keep their data until a copy replaces it | A second recovery needs them if the source is lost too. |
| A sole voter of a recovered group never trusts a rebooted disk | That disk may be from before the group had its other voters. |
| A node that was left out stops serving when it meets the new branch | Two such nodes of three are a majority, and clients know their addresses. Nothing of this is saved, since the branch may be a rehearsal's. It knows that branch by [its catalog's generation](../bugs/570-left-out-nodes-serve-beside-a-successor.md), and release 0.3 is [superseded](../bugs/572-left-out-nodes-of-03-serve.md) instead. |

`models/recover.pml` has two operators who may stop at any step, a restart, and a disk that goes back in time. It holds in 14.3 million states, and each of its twelve broken variants fails. It does not model the last row above.

## What testing found

- **A wrong guess.** Old disks can vouch for each other with a former voter, and the survey knew them by a membership older than the catalog's. But their leader goes on changing members, and its index passed the catalog's in 1 of 24 timings.
  The survey now also looks for a member that the catalog's last move has removed. That still left 8 of 429 timings, in which the old catalog had overwritten every copy of the lost one.
  So the nodes also report the replicas that they have deleted and the leaders that they believe in.
- `status` named a stranger for 30 s after an empty node had joined at its address. That now ends with the first message from the member.

`sim.TestARecoveryFromTheBestLogsLosesNothing` and `sim.TestARecoveryLosesOnlyWhatItLists` pass 240 seeds each. The fault check's `recover` runs the real command under all its workloads.

## Cost

All shards pause for two synced writes on each node. A recovered shard waits for one whole copy. Every absent node must be emptied, even one whose shards lost nothing.
`consensus/lost_time.go` and the entry that ends a catalog's log stay, for folders on which 0.3 accepted a loss.

**A limit.** Nodes that were left out, and that reach each other but [no recovered node that they know](../bugs/1171-left-out-nodes-serve-beside-a-moved-survivor.md), go on as a partition's majority does. No message can tell them otherwise, so the manual says to empty them before they start.
