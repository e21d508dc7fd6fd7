# Disks that come back wrong

**Problem.** A replica restored from a backup has forgotten votes and acknowledgements that others still count on. After a reboot
nothing tells that case from an honest disk. `internal/consensus/vouch.go` has the rule, and `models/vouch.pml` checks it.

**What changed from the first design.**

- *An older disk keeps its identity.* The design had it rejoin as a new learner. But after a reboot it cannot be recognised, so the rule has
  to be safe under the old identity anyway, and one path is less to get wrong. Only empty and damaged folders take a new node ID.
- *Hearing from enough replicas to overlap every majority is not enough for five.* A silent leader or candidate can hold the forgotten promise
  and complete its majority after the others have answered. Spin finds two leaders in one term (`NO_FENCE`). So when a voter is silent, the
  replica first moves the others to a new term. That needs a bound on the terms in use, hence the extra pre-vote rule (`LOOSE_TERMS` fails
  without it). Groups of three never need the fence.
- *Raft never lowers its record of what a follower has.* Heartbeats now carry that index and its term. A follower that lacks the entry says so,
  and the leader starts a new term. Checking only the index is wrong: the old disk may hold different entries there, and would commit them.

Spin passes 3 replicas with 3 terms (874,011 states) and 4 terms (8,518,410), 4 replicas (1,322,632) and 5 (5,535,816), and fails all seven broken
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

**Limits.** The rule covers one bad disk per group at a time. A sole voter has nobody to ask, and trusts its disk after a reboot.

## A voter that asked nobody alive

Simulation seed 30179, one of 1,200 in the last independent check, left a rebooted voter unvouched for ever. The voters that it knew had been
removed, and the leader was only a learner in its old membership, and learners are not asked. Its group went on with two replicas of three.

**This is not fixed.** My fix, b621a95, asked learners but left their logs out of the floor. I thought that left the rule unchanged. Independent
review showed that it loses committed data: a smaller membership arrives without the entries that the larger one committed (`learner_test.go`). It
was reverted. Counting learners' logs is safe, but after a power cut a learner's uncommitted entries could set a floor that no voter reaches, which
would stop the whole group. The likely answer is a floor at the learner's commit index, and it needs the Spin model first.
