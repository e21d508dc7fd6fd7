# A full server

**Problem (bug 1830).** Any live replica on a full disk made its shard refuse writes. Placement left the replicas there, and claims went to shards without regard to room. So one nearly full disk of six took 60 slots of scripts from 205 jobs a second to 100, and falling. Killing that server cured it in 4 s.

## What was built

- **Replicas leave a disk that stays short of room** (`cluster/placement/room.go`). Nodes report their spare room, and leaders their shards' sizes. The moves begin at one and a half reserves, before anything is refused. The largest replicas go first, and only as many as the disk lacks room for.
- **A replica goes only where it fits,** with a reserve to spare. Without sizes, a cluster that is full everywhere would pass replicas round, and evening out the counts would send them straight back.
- **A leader that cannot store results reports no jobs** (`leader/match/urgency.go`). Gateways of any release then send workers elsewhere, and reservations still find those jobs when no other shard has plenty. Urgent jobs are still reported, since priorities are a promise.
- **A replica that is moving away still refuses growth.** It stores all that is written until it has left, and its shard needs it if another node dies meanwhile. A drained node's replicas do not refuse, as before.

Consensus is unchanged, so there is no new model. Nothing moves for room until the catalog's leader, the shard's leader and both nodes run 0.6, and a mixed cluster otherwise behaves as 0.5.

| On real processes, with a tmpfs as the disk, on four shared cores | Result |
|---|---|
| Six nodes, one left 150 MiB: jobs a second when healthy, and in the third 10 s | Before: 205 and 100. After: 270 and 254, in one run each |
| Four nodes with 80 MiB of tuples, one filled to 0 bytes | Every shard takes writes after 6.3 s, and all tuples are there |
| Four nodes of 0.5, two upgraded, one of those left 100 MiB | 6 of 32 writes pass and nothing moves. All pass 5.7 s after the last upgrade |

## What failed

The first version moved replicas at once. The fault check's disk faults then broke its bound of 5 s in two runs of two (`--faults nearly-full,full-disk,filling-disks --duration 60s --seed 2949334961`, four cores), and passed without the moves. A disk that was full for one second cost ten seconds of moves there and back, and disks that filled one after another were given each other's replicas just before they were killed. Now a disk must stay short for 5 s, and one that still takes writes gives up busy replicas at the pace of a join. That run then passed. An early run of 1830's own case also missed its 70%, with 158 of 253 jobs a second, while compilers shared its cores.

Most of that check's disk faults now end before anything moves. So `TestMovesOffAFullDiskLoseNothing` in the simulation and `TestWorkersFinishTheirCampaignBesideAFullServer` among the scenarios keep a disk full for longer. Many moves and several crashes at once may still pass the bound on so few cores.

## The lag that was not kept

With as many nodes as replicas nothing can move, which is bug 2470. The plan was to let a full minority lag as if it were down. [The patch](a-full-server-lags.patch) does that: while the voters with room are a majority, a leader sends a full member no entries, and a full leader hands over.

Here one disk of three was left 100 MiB, a writer offered some tuples, another node was killed, and 20 takes were tried 15 s later.

| | Stored | Takes answered | Least free on the full disk |
|---|--:|--:|--:|
| Without the patch | 0 of 200 MiB | 20 | 100 MiB |
| With it | 5 of 5 MiB | 20 | 90 MiB |
| With it | 200 of 200 MiB | **0** | **0 bytes** |

A replica that lags by more than its disk holds can never be part of a majority again. One more death then stops its shards altogether, even the takes and drains that would free room, and no replacement can join. A guard could save the last bytes, but not the takes. Bounding the lag by the free room gains nothing over following. And a node whose own outdated data fills its disk would never catch up, not even after a drain. An operator who accepts these risks gets the same by stopping the full node.

The patch has had only these runs and 2470's case, which passes with it. It changes what several tests of full disks expect.

**What might work** is a voter with only a log. The full replica would give up its state, go on acknowledging entries, and release those that every other member has. It would never lag, and so could always complete a majority. `consensus/repair.go` has such stateless replicas already. But that deletes a sound copy because another program has filled a disk, so it needs a model, and a rule for disks that all fill together.

## What remains

- A disk that is filled at a stroke refuses writes on each shard for 5 s, and then until that shard has moved or the disk has room. With large shards that takes as long as copying them.
- Sizes count only what a checkpoint has saved, and are up to 5 s old.
- Claims avoid a shard that is full itself. They do not know which other shards their results will go to.
