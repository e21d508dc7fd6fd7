# 214. Bad sectors in two logs stopped shards that had lost no record

**Found by** the tester of the fixes of recovery and membership.

**How it showed.** Two nodes each lost a sector of one shard's records. After a rolling restart, 14 of 16 shards had no leader.

**Cause.** Nothing says whose records a sector held. If a group's next entry had a new term, the sector might have held entries that replaced the ones before it, so the replica was given up.

**Options.**

- Take an empty entry for the first of its term. A backup proposes empty entries too, and a new leader may replace an entry with one of an earlier term.
- Log the commit index of quiet groups on a timer. That doubled the syncs of a lone write, and leaves a window.
- Let such a replica vote with its own last entry as a floor. That needs the floor on disk, and a new model.

**Fix.** The replay keeps entries that were known to be committed before the gap, or whose group is still in their term after it (`consensus/gaps.go`).
A replica logs its state once more just before it leaves a term, so a gap before an election is followed by that proof.

A gap in the midst of a group's election still costs the replica if its last entry was not known to be committed, and so may a gap before an election that an earlier release logged.

**Tests.** `consensus.TestWideDamageInOtherGroupsEntriesSparesAGroupThatHadAnElection` and `TestEntriesThatAGapMayHaveReplacedAreNotBuiltOn`.

**Cost.** 55 bytes of log for each replica and term, in a batch that is written anyway. No new format.
