# 93. Clones at the same addresses

A block-level clone that keeps its node's address and network cards cannot know that it is a copy. If a rehearsal has used it and it then meets its original, it can overwrite that.

**What to avoid.** Never start a used clone of a disk beside its original. Rehearse on a backup.

## Why no fix exists

Take one group, a shard or the catalog, on disks A, B and C. Copy all three at one moment. Two stories follow, with the same machines, addresses, requests and random numbers.

1. A's node stays down, and B and C confirm writes. Then B's disk goes back to its copy, and all three start. One disk has gone back, so the promises hold: A and B must catch up with C, which alone has the writes.
2. A rehearsal confirms the same writes on the copies of B and C. Then the untouched A and B start beside the copy of C. They must not catch up with it.

Every byte on the three disks that meet is the same in both, and so is all that their machines can show. Only the operator knows which writes were real. A program that asks stops for one old disk beside a node that was down. The nodes [now do ask](../cluster/asking-about-a-restored-disk.md), so what has no fix is a majority of clones, and the rows of [what stays open](#what-stays-open).

The argument needs the original to have committed nothing in that group since the copying, and the clone's machine to look like the original's. [Branches](../cluster/branches.md#clones-at-the-same-addresses) tells of eras, the first attempt at the rest.

## The ways that are closed

| Way | What closes it | Test in `cluster` |
|---|---|---|
| The original has confirmed writes since | Landmarks, below | `TestAUsedCloneAtTheSameAddress…` |
| The clones ran on other machines, in a closed network with the same addresses | A folder records one network card, and other cards after a reboot make it a possible copy. All of them together found a branch. | `TestAnIdleOriginalKeepsItsHistory…` |
| An upgrade was tried on copies of folders of 0.1 or 0.2, or on clones of 0.3's | Folders without a record found a branch if they start together (`identity/unrecorded.go`). | The same |
| Such a copy of a `dev` folder took over the running nodes that had joined the original | This release refuses to start beside them. | `upgrade.TestAnOldReleaseIsUpgraded…` |
| A gateway took the clone's catalog and passed on its `space empty` (found as 441), or the gateway was the clone | A node keeps the copy that it started with to itself, until its replicas have their answers or the catalog's leader has that version. | `TestAGatewayNeitherTakes…` |
| The rehearsal or the original accepted a loss | A [recovery](../cluster/recover.md) starts a branch. | `TestARehearsedRecoveryCosts…` |
| An operator vouched for the nodes while the clone ran | `node vouch` is refused while a node has proof of a fork. | `TestAUsedCloneAtTheSameAddress…` |

**Which cards count.** I first counted every interface. A container gets new ones at each start, so every power cut would have been a move of the whole cluster. The simulation, with new cards at every reboot, then failed to mend in 7 of 200 seeds, with no wrong answer.
Three were a bug of moves: a chair that rebooted just after founding a branch did not tell its founders. That is fixed. The other four are what a whole move costs: two disks from before it, a node that had never finished joining, and a running copy of one node.
So only cards with a device count, which an ordinary reboot keeps.

**Why old folders wait only 5 s.** An upgrade must go on beside a dead node. A branch of the other two could never admit it later, since it may as well be the original's.

## Landmarks

Two replicas of one history never differ in a committed entry. So each keeps the first two entries of its last 64 terms or more, as term, index and checksum, in its checkpoint's header.
A replica in doubt sends them when it asks to be vouched for, which a clone must after a reboot. A peer that has committed other entries there shuns that whole node (`consensus/forks.go`).
Neither side gives way, so shards wait as for a dead node, and `status` says why.

| What eras got wrong | Now |
|---|---|
| They missed an original that kept running | Nothing has to be logged. The clones' first election is at an index where the original has an entry of its old term. |
| They shut out sound nodes after an accepted loss | That skips terms, and nothing is compared across a skip. A node that only remembers a lost time has no committed entry to differ in. |
| Nothing ended a false alarm | Shunning lasts 5 s past the last ask, so stopping the other node ends it. |

Two of the bug's four cases pass with it: an original that was restarted, and one that kept running. So do variants in which the original wrote to one shard of four, or the clone started beside two running nodes.
Those two then stop serving until the third has its own disk, since the clone's later starts supersede theirs.

**Tests.** `consensus/forks_test.go` and `cluster/forks_test.go`. A build that printed every shunning ran the whole simulation, 300 fresh seeds of it, 300 of `TestChaos` and the cluster's tests, and printed none outside those two files.

**Cost.** One checksum in each term, up to 5 KB in a checkpoint's header, and about 1 KB in an ask. A request's path has a look-up in an empty map for each message between nodes.

**A wrong guess.** I let the checksum have any length. The simulation fixes the lengths of entries but not all their bytes, so one seed no longer replayed exactly.

## Disputes

The bug's first case was not story 2. Its rehearsal ran on all three clones, so C had heard starts of both A and B that their own disks never had. That is two disks gone back, which no promise covers, and so the nodes may refuse.
An independent reviewer saw that. `consensus/ancestry.go` has the proof, `consensus/disputes.go` what follows from it, and `models/clones.pml` checks both.

| Way | What closes it | Test in `cluster/disputes_test.go` |
|---|---|---|
| The rehearsal ran on most of a group's other nodes too | Nobody is vouched for if one account proves most voters older. | `TestAnIdleOriginalIsNotOverwritten…` |
| The original's last write was followed by a power cut, so no disk says that it is committed | Most voters hold it in its own term, which commits it. Answers bring the landmarks up to their last entry. | `TestAWriteJustBeforeAPowerCut…` |
| The clone had run on since the rehearsal, and passed on its catalog | It tells an unwitnessed node nothing while most of one of its groups are unwitnessed or silent. | `TestAnIdleOriginalIsNotOverwritten…` |
| The rehearsal moved replicas, and the clone told the originals to delete theirs | A disk that is proved older keeps them until the group shows that it runs without them. | `TestAnOriginalKeepsTheReplicas…` |

| Option for the proof | Why not, or why |
|---|---|
| Compare each disk's last start that was vouched for, as the reviewer proposed | An original that has booted once has a start of the same count, which is the higher one half the time (`ALWAYS_ANEW`). And a rehearsal in which some shard waits leaves no node wholly vouched for. |
| Save the index that all voters have | It needs a write whenever a group falls idle, and stops any two disks that lose a write. |
| Let the clone refuse to answer | The first original has its answer before the second one asks. So the asker must decide, from all the answers. |
| **Keep each disk's last 16 starts, and of each peer the last start that descended from the one before** | Chosen. |

**What it costs.** Most of a shard's disks, put back to before a reboot, used to catch up, and now wait for `recover`. With no reboot since their snapshots they still catch up, and so does any one disk.
A node whose old disk has mended in only some of its shards counts as old in all of them if it reboots again. Answers grow by about 1 KB, and a peer's new start costs one more record in the log.

**Wrong guesses.** I expected `TestTwoOldDisksFromBeforeWholeRestartsCatchUp` to need a change, but its restarts keep their starts. Holding the catalog back only from nodes that had asked lost a race with their first pull in 1 of 60 seeds.
And I read a node's own record as a start that it had witnessed, so after a second reboot the clone held itself for older, and saw no dispute.

## Clones of running machines

[A review](../checks/review-of-changed-tests.md#bug-93) found two ways that were open by choice. In the first, the machines are cloned with their memory. No clone takes a new start, so none is in doubt, and none ever asked.
That was worse than this file had said: such a clone gave its catalog even to originals that had written since, and so emptied their space.

I guessed that the clone loses its majority on its way from the rehearsal. So a replica that had lost its majority, or whose process was new, asked the other voters before it heeded them. [A new connection](#trust-is-tied-to-connections) has since replaced that guess.
The ask has its landmarks, and the checksum of its last committed entry. If most voters are in no doubt and yet lack what it has committed, that is a dispute. A clone that has rebooted applies the same test to its vouchers.

| Option | Why not, or why |
|---|---|
| Save the index that all voters have, and dispute when most are below it | Two old disks of three would wait for an operator. See the last row of [what stays open](#what-stays-open). |
| The originals' leader shuns whoever claims a later commit | A leader that thaws would shun its sound peers until it found out that it was deposed. |
| A rolling code in every message between two nodes | It covers all groups at once, but costs every message, and a restart forgets it. |
| **The side that was cut off asks** | Chosen. A majority that has a leader never waits for it. |

It costs a node that returns one round trip and up to one sync before it votes or follows. If its only peer lags, it also waits up to a second for the third, while that seems reachable. Every entry now gets a CRC-32C.
In one profile each of `BenchmarkCommit`, which runs consensus alone, that took 0.4% of the processor time with entries of 64 bytes, 1.7% with 4 KiB and 4.3% with 128 KiB. The packets' checksums took more. The machine was busy, and each profile had about 500 samples.
The tests are `consensus/rejoin_test.go` and `cluster/rejoin_test.go`.

**Wrong guesses.** I thought that the second of those covered the dispute, but it passed with that rule removed, since its originals held an election. Without that election another hole showed.
Both sides may write within one term, where there is no landmark, hence the checksum.

## Many elections

The second way was a history that had had over 64 elections more than the other. A header now keeps 64 KiB of earlier landmarks, which is about 4,000 elections, or 1,700 after a recovery. Messages still have only the last 128 landmarks.
So the longer history makes the comparison, on an answer as well as on an ask (`TestAForkIsFoundAfterManyElections`).

Every record of a fixed size has such a limit. It must accept each of the n earlier states of its own history, since any may be an old disk, and refuse nearly all others. That is a set of n members, whose size grows with n.

## What stays open

All of these need clones that look like their originals, or a rehearsal that founded no branch because it left a node out.

| The original of a group is not protected if | Why no program can do better |
|---|---|
| It has committed nothing there since, and most of the disks that meet are clones, or have heard the clones' starts. | They are the cluster. The bug's case is now this one. |
| The clone and one original need no vouching, since neither has rebooted. | They are a majority beside a crashed node, so they must serve. |
| Only nodes outside the group have a proof | To the group's own nodes that is the first row, with those others cut off. It has its majority, so it must serve. |
| It has one replica | Nobody has anything to compare. |
| A rehearsal left a node out, and one history has had thousands of elections more than the other | Their landmarks do not overlap, so the disks that meet are again those of one old disk. Only a record that grows with every election could tell. |
| A running clone was killed before it had saved any of the rehearsal's entries as committed | Its log is that of a replica with entries that were never confirmed, which Raft may yet commit. |
| A running clone meets one idle original while the other is silent | That is one machine which went back in time, beside a dead one. |
| A node has not heard the catalog's leader for 2 s, or longer in a cluster of over 250 nodes, and meets a running clone that shares no group with it | To that node the catalog is down and the clone is a member that is ahead. It must take such news, or it could not find a catalog that has moved. |
| The clones were of running machines, and the idle originals have rebooted since | The disks are those of `TestTwoOldDisksFromBeforeWholeRestartsCatchUp`: two that lost writes in one power cut. No promise covers that, but the manual says that they catch up, as in release 0.3. Closing this way would stop those clusters instead. |

## Ideas that were not built

| Idea | Why not |
|---|---|
| A random part in each term | Vouching's fence needs terms to rise by one. And log matching only finds the fork: Raft then overwrites the shorter side. |
| Found a branch whenever all nodes have rebooted | It would expose most clones of all disks, though not those of the argument. But after each power cut nothing would serve until every node was up, and an older disk could no longer catch up. |
| Have idle groups commit an entry on a timer | It narrows the first two rows above for an original that keeps running, and makes every idle shard write for ever. |
| Take back a catalog that came from a shunned node | A space's tuples are deleted as soon as the news comes, which may be before any proof. |
| Keep aside what a snapshot or an emptied space replaces | A node cannot tell these from the ordinary ones, so it would keep all, and emptying a space would free no disk. |

## A clone stops a running original

Found as 442, by the tester of this fix. A node believes the clone's word that it has been superseded before it has any proof against the clone. So two running originals restart, and wait for the third's own disk.
`status` first advised an empty disk too, which cannot join then. If that disk is gone, `shardline recover` goes on from the originals' logs once the clone has stopped.

## An independent try at refuting the argument

It stands. Story 1 has one bad disk, so the promises demand that it mends by itself, and nothing on a disk, a machine or a client differs in story 2.
A machine's ID, a disk's serial number and a second file outside the folder all fail for that reason. That reviewer proposed the disputes above, and one idea that has [since been built](#an-older-disk-keeps-a-copy).

**Keep a checkpoint of a disk that is proved older.** The table above says that a node cannot tell these replacements from ordinary ones. With the proof it can, even in story 2, where B is proved older.
B would link its store and copy its log to `other-branch-*` before it is vouched for. The answers would still be wrong, but the original's tuples could be had back. Every restored disk would then hold its old data until someone deleted it.

## A second try: a clone that was suspended

A clone that is suspended, and resumed beside the originals, does not notice that it has lost its majority. Silence counts only while a node is awake, and its peers have the boot IDs that it knows.
So it never asked. The originals took its catalog and lost their space, even after 20 writes of their own. The next section closes this way.

**Rejoining could also leave a sound majority without a leader.** That is fixed, as [bug 762](../bugs/762-rejoiner-trusts-a-leader-that-has-moved.md).

## Trust is tied to connections

A machine that is moved cannot keep a connection. So no Raft message passes over a new one until most voters have confirmed the replica since it was made (`consensus/rejoin.go`, `models/rejoin.pml`).
A voter on an old connection confirms by answering a ping, and one on a new connection by holding what the replica has committed. A replica without a leader also heeds single voters, as before, so a bare majority still elects.

| Way | What closes it | Test |
|---|---|---|
| The clone led a group, or won its election | The rule above | `cluster.TestTheOriginalsGoOnBesideASuspendedClone` |
| It led the catalog, and told a gateway before it had resigned | A leader has its group confirm it before it tells a member that has reported an earlier version. | The same |
| It passed on its copy, or was itself a gateway | A node takes the catalog from others only while its leader is down. | The same |
| Its later term kept a gateway from finding the real leader | A node that is out of touch believes whoever says that it leads the catalog itself. | The same |
| It told a running original that the rehearsal had removed it | That too waits for a majority. | `consensus.TestASuspendedCloneThatLed…` |
| It asked for a replica that the rehearsal had moved away and back, which deleted the original's | A replica that has a leader gives way only to a leader. | The same |
| It reached one leaderless original a moment before the other | An answer says whether its sender reaches a majority without the asker, who then waits up to 1 s for those. And a dispute ends the heeding. | `consensus.TestACloneThatMeetsOneOriginalFirst…` |

Each of these tests fails without its rule.

| Option | Why not, or why |
|---|---|
| A random code in heartbeats, which each side echoes | Clones with one memory may draw the same numbers, and other messages can come before the first heartbeat. |
| The receiver refuses a catalog that does not descend from its own | The clone's does descend from an idle original's. |
| Ask every voter after each break | A follower takes an ask from its leader for a restart, and release 0.3 cannot be taught otherwise. It does answer pings, which also wait for no disk. |
| Compare when the connection breaks | The clone may be confirmed in the rehearsal, and connect only after its move. So it compares when it next hears the node. |

**Cost.** These are simulated milliseconds, as the median and the worst of 60 seeds, on three nodes with four shards.

| Until | Before | After |
|---|---|---|
| A new leader, after a kill | 3.2, 4.2 | 3.3, 4.2 |
| A new leader, after a freeze | 281, 298 | 288, 298 |
| A restarted node has caught up | 88, 114 | 79, 113 |
| A new leader, if the leader dies as the third node restarts | 28, 74 | 26, 59 |

A node that cannot find the catalog's leader from its old copy now gets a newer one after 2 s, and not at once. A peer that replaces its connection now counts as down for one round trip.

**Wrong guesses.**

- I thought that the transport reported every break. It kept quiet about an incoming connection that a newer one replaced.
- I ignored a member by its node. A laggard then waited for ever for a replica that the node had since replaced, in 3 of 300 seeds.
- The first model assumed, like the one before it, that a clone finds both leaderless originals reachable at once. The cluster's test passed with its one seed, but where all wake together it lost data in 5 of 120 others, and in 1 of 300 after half of the last row above. It now passes 2,400.
- A follower that ignored its leader never heard that this one had gone, in 5 of 3,000 seeds of `TestABareMajorityGetsALeaderAfterConnectionsBroke`. It now gives that leader up.

**Not proved, and not run.**

- No clone was run on real sockets. The simulated network now breaks a connection when another machine takes its address, but suspended clones are not among the random faults, since the checker follows only one history.
- A message that waits for a dial leaves without a second check. That matters only if the clone is suspended during that dial, which lasts 1.5 s at most, and the dial then succeeds. Nor is a break of the Bulk lane reported, so a snapshot that is being offered may be offered once more before the Fast lane breaks.
- Requests that the clone's gateway or outboxes still hold are not screened. It may complete those on the originals, except for [a drop that had begun](#a-suspended-clones-drop).
- A gateway may take the clone's later term for a shard's leader, and then not find the real one.

## An older disk keeps a copy

The argument shows that the original must catch up, and not that its data must be destroyed. So a node that a peer's account or its own mirror proves older now first makes `older-disk-…` (`cluster/older.go`).
`recover` on that folder gives back exactly the original's tuples (`TestAnOriginalThatAUsedCloneOverwroteCanBeRecovered`). 

| Choice | Why |
|---|---|
| Copy at a start, after a restart if need be | No file is in use then. A copy at every reboot, in case a proof comes, would copy every log each time. |
| Keep the catalog that the process started with | The clone's news may come before the proof. |
| Delete the copies when the disk is short of room, and go on if none can be made | One old disk must catch up by itself, however full it is. |

It costs such a disk one copy of its log, and the room of the tables that it later replaces.

**What is still lost.** Nothing is kept without room, or without a proof. Clones of running machines take no new start, so they leave none: an original that follows one looks like any replica that lags.
And what clients wrote after the meeting is in the other history, so an operator must export it before going back.

## A suspended clone's drop

The proposal was that a gateway fails a held `space empty` once all its connections are new. I rejected that by reading. The clone sends the drop again as soon as its first connection is new, and a sound gateway that was cut off would fail commands that now wait.
The receivers check instead. A shard's leader holds a drop until its own catalog has the note or has retired the ID. The catalog's leader ignores a step from a later version than its own.
The tests are `TestASuspendedCloneDoesNotFinishItsEmptyOnTheOriginals` and `TestADropWaitsUntilThisNodesCatalogAllowsIt`. A drop costs each leading node up to two reads of the catalog.

Three ways are left. A command that had not yet changed the rehearsal's catalog is the same as a client's request that was slow to arrive. The first and last steps pass if the original's catalog has had as many changes as the rehearsal's.
And shards do not check while the catalog is over half full, since a full one takes no note.
