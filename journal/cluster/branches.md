# Branches: copies of a whole cluster

## The problem

Copies of all of a group's voters vouch for each other, and write a second history under the original's terms and indexes. From inside, that is exactly a cluster that has moved to new machines, which must go on working.

## The design

Nobody needs to know which it is. Both get a new ID in envelopes, and keep the cluster ID that clients follow. After a move, no node of the old branch is left to mind.

A node suspects that it is a copy if its `data` folder has another inode or time of birth, or if both its address and its machine's boot ID are new. It then stays silent, and so has no history of its own, until it
has joined nodes that are no copies, or until all the nodes that hold replicas are such copies and their chair founds a branch.

## The rule

Each round of testing found another road, because each situation had a case of its own. Now there is one rule: **a replica's log enters another branch only at that branch's founding.**
A node that is no founder comes without its log. Moved or not, it comes only if its own branch is silent and the other answers where it looks for its own. That a branch calls or lists it counts for nothing.

These are all the ways in which a folder gets elsewhere, and what a node can see of them.

| How | The node sees | It is |
|---|---|---|
| Renamed, or its disk remounted, or a shared disk on the same machine | Nothing | Itself |
| `cp`, `rsync`, `tar`, `mv` between file systems, or a restore of files | A new inode | A known copy |
| The same, with the former address and memory folder, and no mirror that says it is older | That the original cannot run beside it | A copy in place |
| A block clone or a shared disk, on another machine at another address | A new boot and address | A possible copy |
| A folder of 0.1 or 0.2 at another address, copied or not | No record | A possible copy, and a known one once its original answers |
| A block clone on a machine with other network cards | A new boot and card | A possible copy |
| A folder of 0.1 or 0.2 at the same address | No record | A possible copy, for 5 s |
| A block clone or snapshot, with the same address and cards | Nothing, or a reboot | Itself, or an old disk, which starts and vouching handle |
| `shardline restore` | | Another cluster |

What a copy then does depends only on who answers.

| Who answers | A known copy | A possible copy, or one in place |
|---|---|---|
| Copies of all the nodes with replicas, whether the originals run or not | Founds a branch | The same |
| Its original, or a node that hears that | Waits | Waits |
| Nodes that are no copies, a second after the original was last heard | Stays, if they are half of each of its groups | Stays, if one of them has replicas |
| Nobody | Waits. On an operator's word, most voters of each group found a branch | Waits. On an operator's word, possible copies stay |
| Only another branch | Waits, or joins without its log as above | Waits, or follows if it has no replicas |

## Clones at the same addresses

These found no branch unless their network cards are new. That is what is open of [bug 93](../open/93-clones.md). One part of it cannot be fixed, and the rest can, at a cost.

### What no node can decide

Let disks A, B and C be cloned while the cluster is stopped. Take two stories.

1. The cluster runs on, on one set of the three. Later the other set's A and B are put back, as old snapshots. They must catch up with C, which alone has the confirmed writes.
2. A rehearsal runs on the three clones. Later the untouched originals A and B start beside the clone of C. They must not catch up with it.

Let both stories have the same requests, addresses and random numbers. Every byte on the three disks that meet, and so every message, is then the same. Which set was the real one is known only to the operator.
So any program fails in one story. The first has two old disks, which no promise covers, so the nodes now [wait in both](../open/93-clones.md#disputes). With one old disk, the promise decides.

That proves it only for an original that has committed nothing since the cloning. A tester who wrote none of it checked the argument, and showed that it goes no further: an original that has
confirmed writes since has entries that no old disk of the clones' history can have. There a node can decide, and [landmarks](../open/93-clones.md) now do for most.

### Eras, which were tried and undone

A catalog leader logged a random era after each start of a whole cluster, and nodes compared their eras before they believed in a later start. Those that differed ignored each other.
That protected an original that had been restarted since the cloning. It failed both ways.

- **It missed an original that kept running**, which logs no era. After a power cut, one used clone replaced its 100 jobs and 100 results (found as 345, now a case of 93).
  It also left out rehearsals below version 3, rebuilt catalogs, and clusters of under three replicas.
- **It shut out sound nodes** ([347](../bugs/347-eras-shut-out-sound-nodes.md)). An accepted loss takes the catalog back behind an era, and whoever remembers that era looks like a clone.

| Way out | Why not |
|---|---|
| Log eras on a timer too | It closes the first gap, and makes every rollback contradict the nodes that it spared. |
| Have an accepted loss mark the eras as not comparable | The mark must outlive crashes, and reach the log before any leader's next era, though the operator's word goes to one node at a time. A rollback of the catalog's disks that needs no such word would still shut nodes out. Not built. |

A history that an operator takes back forks just as a rehearsal does, so whatever detects forks needs the operator's word on which side is real. An accepted loss now leaves that word in the terms, which [the second attempt](../open/93-clones.md) uses.
To stop a real cluster in its recovery is worse than to leave this rehearsal unguarded, so eras were removed.

## What else was considered

| Idea | Why not |
|---|---|
| A new cluster ID whenever all addresses change | Under Slurm they change with every job, and workers follow by the ID. |
| A random mark in each term, in place of branches | It cannot say which is the original. One that was stopped while the copies ran is a mere prefix, and would catch up with the rehearsal. |
| Each pair of nodes compares the folders that they have worked with | An old disk after a move of one node at a time looks like a fork, and a node that joined a copy carries its claims to the original. |
| A copied majority branches, and takes the third node along | The copies then steal a node of the original, and in a larger cluster, shards. |

## What the simulation found

It was run once with every change of address counted as a change of machine, for 150 seeds.

- A peer says for a second that a silent node runs, and late messages stretch that. Only the original's own answer now proves a copy.
- A gateway that was left behind gave up its identity to follow. It now only replaces its catalog.
- A node that had just joined followed one that was left behind. Only a node that hears its catalog's leader is followed now.
- A replaced member, whose folder is lost, kept a whole move from ever being complete.

Two seeds still do not mend in that build, by design. In one a holder is lost while all others move, which needs `node vouch` as after reboots. In the other a folder from before a whole move comes back where it was.

## Why it stays

A tester found three bugs that came with branches, [265](../bugs/265-original-set-aside.md), [266](../bugs/266-vouch-shuts-out.md) and [267](../bugs/267-moved-beside-dead-node.md), and one gap, [264](../bugs/264-upgrade-rehearsal.md).
All four are fixed. The costs below remain, and are waits that an operator can end. Without branches, a rehearsal silently destroyed confirmed tuples of its original, which is worse.

## Cost

Nothing on a request's path. `identity` has the keys `branch`, `copy`, `place` and `boot`, and nodes have two more kinds of message. A folder in a branch is marked with version 3.

- A copied or moved node waits half a second before it takes part.
- A whole move serves only once all nodes with replicas are up. Before, the shards whose replicas were all there served.
- A copied folder at a new address needs `node vouch` if most of one of its groups are copies or down, as when two of three folders are copied at once.
- A folder that a whole move left behind is ignored, where it used to catch up. It cannot be told from the original of a rehearsal.
- If two of three nodes are vouched into a branch, the third is shut out, and must be emptied to join. A lone copy of it empties itself.
- A disk from before a whole move waits instead of rejoining if it is a block-level clone, or starts together with another such disk.

## What is still not told apart

- Block-level clones that keep their addresses and network cards. See [above](#clones-at-the-same-addresses).
- Block-level clones of most of a group's nodes, started while their originals are silent and an uncopied node answers. Under Slurm that is an ordinary requeue.
- An original's gateway, or its lone moved folder, while the original is silent and a branch answers at the original's addresses. That is also a whole move. It joins the branch, and keeps any data in `other-branch-*`.
- Stale copies of most folders, put in place after a reboot. That is also a move to new disks. They count as old disks, and take what the other nodes have.
- Folders that `serve` of 0.2 last ran, copied and started at the same addresses, if one of them is missing or over 5 s late. They are then like those clones. Nor can a rehearsal that 0.2 itself ran be known afterwards, except under `dev`.
- A copy of a `dev` folder of 0.2 at the same port, if nodes outside it hold replicas. That is also a plain upgrade.
- A copy of such a `dev` folder of any release, once its original has been renamed or is out of sight. That is how a move is asked for.
