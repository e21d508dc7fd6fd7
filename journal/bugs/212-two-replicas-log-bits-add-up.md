# 212. With `--replicas 2`, bad bits in different shards added up

**Found by** the tester of the fixes of recovery and membership.

**How it showed.** Each node had one bad bit, in entries of different shards. Both shards waited for `--accept-loss`.

**Cause.** Any damage made all of a node's replicas count as older, and a lost replica does not vouch for an older one.

**Fix.** The whole log counts as older only if a latest state may be among the damaged records, since that could be any group's vote. A bad record is no state
if it has another size, or is one bit away from an entry. Otherwise each replica is judged by itself (`consensus/gaps.go`): it is lost if it lacks entries, older if some may have been replaced,
and else as sound as the mirror says. Lost replicas now count as known to be older in `status` and `node vouch`, which had relied on their neighbours' doubt.

A bad sector in the newest segment may hide any group's state, so two of those still added up with two replicas, until the fix of [243](243-two-replicas-bad-sectors.md).

**Tests.** `consensus.TestTwoVotersRepairEachOthersBadBitsInDifferentGroups`. `wal.TestOneBadBitAnywhereCostsAtMostItsEntryAndBlamesOnlyItsGroup` demanded the old
verdict on the whole log. It now demands that the damage is reported and the log stays current.

**Cost.** None.
