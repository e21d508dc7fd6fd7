# 4. Bad bits in the logs of two other shards stop a shard that lost no record

**Found by** the reviewer of replication, who wrote none of it.

**How it showed.** Two nodes had one bad bit each, in entries of shards 0 and 1. Shard 2 had had an election since, and both nodes gave it up. A repaired node also lost sound replicas at its next restart.

**Cause.** A bad record was a gap for all groups. After a gap, an entry of a new term may have replaced unseen ones, so the group's earlier entries were dropped.

**Fix.** `wal/pinpoint.go`, with no new format:

- An entry or reset is always followed, in its batch, by a record of its own group. So one bad record among sound ones is a gap only for the next record's group.
- That leaves headers and state records, which belong to all groups or hide their own. One bad bit in those is found by trying each against the checksum, and nothing is lost.
- A bad last batch used to be dropped whole, with other shards' entries, even when the mirror showed that it had been synced. It is now treated like any other.

Damage of several records in one batch can hide all that a group wrote there, so it is still a gap for all groups. A group is then given up only if it lost entries or its next entry has a new term, which bug 214 narrowed.

**Tests.** `wal.TestOneBadBitAnywhereCostsAtMostItsEntryAndBlamesOnlyItsGroup` flips a bit in every byte of a log. `consensus.TestBadBitsInOtherGroupsEntriesSpareAGroupThatHadAnElection` is the case.

**Cost.** None.
