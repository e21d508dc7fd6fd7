# 9. A replica with a damaged store cannot pass its log on after a change of members

**Found by** the reviewer of replication, who wrote none of it.

**How it showed.** A store was lost within 15 s after a move, one other voter was down, and the third had missed an entry. Two of three voters ran, with two sound logs
and one sound store, and the shard had no leader after two minutes.

**Cause.** A stateless replica with the longest log must lead for a moment, to pass that log on. It applies nothing, and Raft lets nobody campaign
while a committed change of members is unapplied.

**Fix.** A stateless replica takes the last committed change for its checkpoint, short of its own removal (`skipToCommittedMembers`). It does so when it opens.
The same stop followed if the change was committed while it waited for its snapshot, so it also does so, and restarts its Raft, whenever no other replica leads.
Doing it under another leader would outdate the snapshot on its way.

**Test.** `consensus.TestAStatelessReplicaPassesItsLogOnAfterAChangeOfMembers`, for both orders.

**Cost.** None.
