# 93. Clones at the same addresses

Block-level clones of a cluster, used at its addresses, cannot know that they are copies. [Branches](../branches.md#clones-at-the-same-addresses) proves that no node can protect an original
that has committed nothing since, and tells of eras, the first attempt. This is the second. It protects most originals that have, and is in the product.

## Landmarks

Two replicas of one history never differ in a committed entry. So each keeps the first two entries of its last 64 terms or more, as term, index and checksum, in its checkpoint's header.
A replica in doubt sends them when it asks to be vouched for, which a clone must after a reboot. A peer that has committed other entries there shuns that whole node (`consensus/forks.go`).
Neither side gives way, so shards wait as for a dead node, and `status` says why.

| What eras got wrong | Now |
|---|---|
| They missed an original that kept running | Nothing has to be logged. The clones' first election is at an index where the original has an entry of its old term. |
| They shut out sound nodes after an accepted loss | That skips terms, and nothing is compared across a skip. A node that only remembers a lost time has no committed entry to differ in. |
| Nothing ended a false alarm | Shunning lasts 5 s past the last ask, so `node vouch` ends it. |

Two of the bug's four cases pass with it: an original that was restarted, and one that kept running. So do variants in which the original wrote to one shard of four, or the clone started beside two running nodes.
Those two then stop serving until the third has its own disk, since the clone's later starts supersede theirs.

**Tests.** `consensus/forks_test.go` and `cluster/forks_test.go`. A build that printed every shunning ran the whole simulation, 300 fresh seeds of it, 300 of `TestChaos` and the cluster's tests, and printed none outside those two files.

**Cost.** One checksum in each term, up to 5 KB in a checkpoint's header, and about 1 KB in an ask. A request's path has a look-up in an empty map for each message between nodes.

**A wrong guess.** I let the checksum have any length. The simulation fixes the lengths of entries but not all their bytes, so one seed no longer replayed exactly.

## What stays open

| The original is not protected if | Why |
|---|---|
| It has committed nothing since | Proved. That an entry is committed reaches the disk only with the next write or checkpoint, so one write just before a power cut may not show either. |
| A node that shares no written shard with the clone hears it, such as a gateway | That node has no proof. It takes the clone's newer catalog and passes it on, so a space that the rehearsal emptied is emptied. A rehearsal that emptied it twice did so in 5 of 5 runs, and without a gateway in 7 of 42 rounds in which the clone was up first (found as 441): nothing orders the clone's catalog behind the request that shows it up. One that emptied it once did not in 3 runs, which I did not trace. |
| The rehearsal accepted a loss, or an operator vouches for every node while the clone runs | That is the operator's word, and nothing says that it was given in a rehearsal. |
| The original accepted a loss in its last 64 terms, or the two histories' landmarks do not overlap | Nothing is compared. |
| The nodes run 0.2, or no shard has a second replica | Nobody compares. |

## Ideas that were not built

| Idea | Why not |
|---|---|
| A random part in each term | Vouching's fence needs terms to rise by one. And log matching only finds the fork: Raft then overwrites the shorter side. |
| Take the catalog only from nodes that have been vouched for | One shard that waits would keep a node's news from all others, and recovery reads the copies of just such nodes. |
| Take back a catalog that came from a shunned node | A space's tuples are deleted as soon as the news comes, which may be before any proof. |
| Keep aside what a snapshot or an emptied space replaces | A node cannot tell these from the ordinary ones, so it would keep all, and emptying a space would free no disk. |

## A clone stops a running original

Found as 442, by the tester of this fix. A node believes the clone's word that it has been superseded before it has any proof against the clone. So two running originals restart, and wait for the third's own disk.
`status` first advised an empty disk too, which cannot join then. It now names `node vouch --accept-loss`, which brought back every tuple in 6 of 6 runs.
