# Disks that come back wrong

**Problem.** A replica restored from a backup has forgotten votes and acknowledgements that others still count on. After a reboot
nothing tells that case from an honest disk. `internal/core/consensus/vouch.go` has the rule, and `models/vouch.pml` and `vouch_members.pml` check it.

**What changed from the first design.**

- *An older disk keeps its identity.* The design had it rejoin as a new learner. But after a reboot it cannot be recognised, so the rule has
  to be safe under the old identity anyway, and one path is less to get wrong. Only empty and damaged folders take a new node ID.
- *Hearing from enough replicas to overlap every majority is not enough for five.* A silent leader or candidate can hold the forgotten promise
  and complete its majority after the others have answered. Spin finds two leaders in one term (`NO_FENCE`). So when a voter is silent, the
  replica first moves the others to a new term. That needs a bound on the terms in use, hence the extra pre-vote rule (`LOOSE_TERMS` fails
  without it). Groups of three never need the fence.
- *Raft never lowers its record of what a follower has.* Heartbeats now carry that index and its term. A follower that lacks the entry says so,
  and the leader starts a new term. Checking only the index is wrong: the old disk may hold different entries there, and would commit them.

Spin passed this first rule for 3 replicas with 3 terms (874,011 states) and 4 terms (8,518,410), 4 replicas (1,322,632) and 5 (5,535,816), and failed all seven broken
variants. Its first report against the real rule was the model's own mistake: it demanded that a leader hold entries committed in later terms.

**Bugs found** by `TestChaos`, which mixes restores with moves, power cuts and partitions. All were wedges; no seed gave a wrong answer. The first
1,500 seeds had 80.

| How it showed | Cause | Fix |
|---|---|---|
| After a power cut, replicas waited for one that had been removed | They went by the membership applied at their checkpoint, and asked each peer only once | Use the last committed membership, save the commit index with each change, and keep asking |
| A restored replica waited although the leader was talking to it | Every member that it knew had gone | Ask an unknown leader too |
| Two replicas waited for a third, which waited for a snapshot | The third's backup was older than its replica | Such a node gives an empty answer. Removals now leave a record in the log, so that a deleted replica is not taken for one |
| Nobody reached the floor | The log that had set it was itself rolled back afterwards | Ask everyone again while there is no leader |
| A replica waited for a majority of a membership that never was | Its log held an uncommitted change on a dead branch | Ignore changes in logs that lack the newest committed membership |

Working on the first of these showed that a removed replica could delete itself while the rest might still forget the commit and need its vote. It now
goes only when told to by a member that has synced the commit.

Three other failures were the test's own: it let a second disk go wrong before the first was repaired, expected a proposal to survive a change of leader,
and checked for quiet at the instant of a periodic heartbeat.

**Planted bugs.** Ten one-line changes were tried against the package's tests, among them acknowledging before the sync, no vouching, no floor, and confirming
a read before its index is applied. Nine were caught. Leaving out the fence was not, so it got a test of its own.

## A voter that asked nobody alive

Simulation seed 30179, one of 1,200 in the last independent check, left a rebooted voter unvouched for ever. The voters that it knew had been
removed, and the leader was only a learner in its old membership, and learners are not asked. Its group went on with two replicas of three.

The first fix, b621a95, asked learners but left their logs out of the floor. It lost committed data: a smaller membership arrived without the
entries that the larger one had committed (`learner_test.go`). It was reverted.

| Option | Why not, or why |
|---|---|
| Count a learner's whole log | Safe, but after a power cut its uncommitted entries may set a floor that no voter reaches, which stops the group |
| Rejoin under a new identity | Needs a working group to remove and add the replica, and the replica cannot tell a group that has moved from one that is down |
| Take the learner's membership, and wait until the best voter's log holds it | Built first. Spin refuted it: see *Half of four* |
| **A learner answers with its last committed entry** | Chosen. A sound voter has that entry, so the floor can be reached, and it is at or past the membership that it tells of |

Why it is safe. Whoever tells of a membership raises the floor to it, in the same answer, and nothing is kept from an answer that no longer
counts. No commit depends on the uncommitted entries of a replica that takes itself for a learner: commands wait until a promotion is applied,
so the first entry that counts on it also tells it that it votes.

The same wedge had a second door: a leader outside the known membership was ignored if its term was below the waiting replica's. It is now asked.

## What Spin found once the members could change

The first two were in the old rule too. Neither had shown in any seed.

- *Half of four.* Two of three voters commit a promotion, by way of a new leader's empty entry. One of them forgets and the other is silent. The
  remaining two overlap every majority of the four, but not that one, and a committed entry is overwritten (`HALF`). Short of all answers, a replica
  now needs a majority of them. For odd sizes that is the same number.
- *A removed voter* that has not heard of its removal may hold a forgotten vote, and is not asked. A replica that learns of a newer membership
  than it had applied now fences (`NO_FENCE` in `vouch_members.pml`). A deposed leader runs again at once, so that costs one election and no timer.
- *Left as it is:* when three voters become two, the removed one may be the only sound witness of a leader's empty entry (`SHRINK` with two terms).
  A cluster shrinks like that only for a lost node, so this takes two bad disks of three.

## Two bad disks of five

The first rule counted any answer, and so assumed that all other disks were sound. Answers now say whether their sender is in doubt.

- *A silent voter cannot be made up for by one in doubt* (`ANY_ANSWERS`). The silent one and the two bad disks may be a commit's whole majority.
  A replica stays in doubt until it has reached its floor, not just heard its answers (`EARLY_TRUST`).
- *Hearing from everyone is not enough* (`ONE_ROUND`). The witness answers, then gets the entry; the leader commits it, is rolled back, and then
  answers. So among four voters or more, an answer in doubt calls for the fence. Three voters pay nothing.
- Lowering a floor follows the same rule, fence included. It used to give up wherever a fence was needed.

**The price.** Four of five used to return by themselves after a power cut. They then waited for the fifth or the operator, until [0.6 limited that wait](five-voters.md).
No rule can avoid it: four honest disks look just like two that were behind and two that were rolled back to the same point.

| How it showed | Cause | Fix |
|---|---|---|
| 4 of 3,000 chaos seeds: a healthy voter deleted itself | Mine, never landed. I asked the learners of uncommitted changes too. One on a dead branch had a higher ID than the node's real replica, which took that as proof of its removal | Ask only committed IDs |
| Chaos seed 419: two voters had no leader for up to 30 s | A follower had missed its leader's removal. That node was still reachable, so the follower ignored every pre-vote | It asks its leader whenever it ignores one |

Ten one-line changes that each undo one of these rules are all caught by a scripted test. Four were missed at first. With answers in doubt
counted as sound, 12 of 100 chaos seeds fail. The rule itself passed 7,000.

| Search (`models/run.sh`, some with `MEMORY_MB=45000`) | States |
|---|---:|
| `vouch_members`, with a backup from any moment | 58,670,142 |
| `vouch -DN=5 -DT=2 -DBAD=2 -DEMPTY -DRUNNERS=6`: one bad and one sound replica run | 116,899,460 |
| The same with `-DRUNNERS=3`: both bad ones run | 110,679,580 |

The second first showed two leaders in one term, after 230 million states. I did not keep that trail. The model let a forgotten term grant a pre-vote
that nobody had asked for before the restore, and that allows such a run. With grants only to replicas that could have asked, it holds. Not modelled: a
pre-vote's request and grant that both stay in flight while their two replicas are restored and vouched for, one after the other.

**Limits.** A sole voter has nobody to ask, and trusts its disk after a reboot.

## A successor that was promoted too soon

**How it showed.** In one of about twenty runs of `replace` on starved cores, one shard had no leader for good, after a storm with no power cut. A restarted node had one replica of 83 in doubt.

**Cause.** A node that has never restarted trusts a new replica at once, since it cannot have forgotten anything, and told the leader so. But a restart trusts it only if the log holds its state, and the snapshot
reaches the store before that. The node was promoted and killed in between. It came back as one of four voters, beside the dead one, and two sound voters of four cannot vouch.

**Fix.** A replica from a snapshot reports doubt until its first state is durable. `TestALearnerIsPromotedOnlyOnceItsFirstStateIsOnDisk` wedged in just that way before.

My first try to reproduce it was 1,800 simulated replacements under storms. None hit it, but one found the bug that [shared-log.md](../storage/shared-log.md#a-copy-that-was-read-too-soon) tells of.

## A dead node and a reboot

This is open as bug 88. Let A and B commit without C. Then A falls silent, and B comes back from a reboot. To B and C, an honest disk and an old one look the same. So with three nodes, a shard
cannot both go on here and be safe against a disk that has gone back in time. That much is an impossibility, and a tester who wrote none of it found no way around it.

Which of the two to give up is a choice. The five promises speak of crashes, and trusting a rebooted disk would meet them all. The promise on old disks is the project's own, and it has been put above the fourth.

| Way out | What it costs |
|---|---|
| Trust a rebooted disk, always or by a setting | Confirmed writes are lost in silence if that disk is an old one. Not built. |
| A witness outside the shard | It needs more than three nodes, and a new protocol. Not built. |
| A seal that B leaves at C when it is stopped | [Built and taken out](../open/88-dead-node-and-power-cut.md). It misses crashes. Unless B knows that it will reboot, a plain restart then needs C, or the seal goes stale unseen. |
