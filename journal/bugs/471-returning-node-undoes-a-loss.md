# 471. After an accepted loss, the return of an absent node stops the shards again

- **Found by** the tester of the operator's tools.
- **How it shows.** Two nodes go back to snapshots from before some reboots, and the loss is accepted while a gateway is down. When that returns, both restart as superseded, and no shard has a leader.
  Nothing is lost, and a second `--accept-loss` mends it. `status` advises a backup, which would give up more.
- **Cause.** The gateway remembers later starts of those nodes (`consensus/starts.go`), and an accepted loss skips terms but not starts.
- **Fix.** [`shardline recover`](../cluster/recover.md) starts a new branch. The gateway is a stranger when it returns, and forgets the starts that it knew as it follows.
- **Test.** `cluster.TestAGatewayThatRemembersLaterStartsDoesNotUndoARecovery`.

## An attempt, which was undone

At `--accept-loss`, the running node took a later start, whose count was the calendar's period of 4 s. It did so only if all its replicas were in doubt, so that none escaped
the vouching that a new start calls for, and only if a majority of each group had answered, so that a lone clone gained nothing. That took under 20 lines, and the case passed.

But it turned a stall into lost data, as more of [bug 93](../open/93-clones.md):

1. Nodes 0 and 1 of three are cloned. The originals reboot twice each, store a tuple and stop.
2. The clones accept a loss in a rehearsal, and write. Clone 1 stops, and clone 0 is left running.
3. The original's node 2 starts. After 8 s clone 0 is stopped, and the other two originals start.

| Build | The original's tuple | The rehearsal's tuple |
|---|---|---|
| Without the skip | Read in 3 of 3 runs | Absent |
| With the skip | Absent in 2 of 3 runs, and the third read timed out | Read in all three |
| Either, without the reboots | Absent in 1 run of each | Read |

Node 2 remembers a later start of node 0, which is all that stops the clone. The same memory causes this bug.

## Not built

A node that has accepted a loss could disbelieve only the nodes that share no group with it, and have those forget its later starts. That needs a new message, and lets a remembered start fall, which `models/twins.pml` never does.
A returning voter would still stop the shards. And the original's gateway would then send its clients to a rehearsal's clones, since the case's disks and messages are exactly those of such a rehearsal.
