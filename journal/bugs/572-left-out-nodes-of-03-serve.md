# 572. Nodes of release 0.3 that a recovery left out go on serving

- **Found by** an independent test of `shardline recover`.
- **How it shows.** A cluster of 0.3 loses two nodes of three. The third is upgraded, as `recover` demands, and recovered. The other two return with their old program, and confirmed 3,152 writes in 6 s, none of which the cluster had.
- **Cause.** A left-out node stops itself, and 0.3 has no code for that.

| Option | Outcome |
|---|---|
| Send it a catalog that has removed it | It would delete its replicas, and the recovery may be a rehearsal. |
| Have clients refuse a lower cluster version than they have seen | New clients and HTTP callers have seen none. |
| **Tell it, in its own branch, of a later start** | Chosen. It keeps its data, and waits until all of a group's replicas vouch for it. After a rehearsal, the missing node's own disk ends that wait. |

A recovered node does so only for a node that calls it as a member, so a rehearsal at other addresses leaves its original alone (`identity/left_out.go`).

- **Test.** `upgrade.TestNodesOfTheLastReleaseThatARecoveryLeftOutConfirmNothing`.
- **Limit.** If all of a shard's replicas return, they vouch for each other. `recover` has listed such a shard as losing all its tuples.
