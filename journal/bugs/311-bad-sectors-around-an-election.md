# 311. A lost sector in two logs stopped shards that had lost no record, if it lay in an election or 0.2 had written it

**Found by** the second tester of the operator's tools. These are the two gaps that [214](214-bad-sectors-add-up.md) left.

**How it showed.** Two nodes each lost a sector from the elections after a crash, and 9 to 18 of 64 shards with no record in either had no leader. After an upgrade from 0.2, it was 4 to 6 of 16.

**Cause.** The first entry of a term does not say what it follows. A gap before it may hide entries that replaced the earlier ones, so the replica was given up.

**Options.**

- A longer state record, or a flag in the entry's type. Earlier releases would take the first for damage, and pass on the second.
- Log the uncommitted entries again with a term's first. After a restart their data is only on disk.
- A checkpoint after each election. That adds writes to every failover, and leaves a window.
- Let a lost replica vote for a log that reaches the end of its own. That changes the safety argument of elections, and fails if the sound node is one entry behind.

**Fix.** After a term's first entry, a replica logs a seam: that entry's index and term, and the term of the entry before. The replay keeps the entries from before a gap aside, and joins them on if a seam fits both sides
(`consensus/seams.go`). A seam is true wherever it stands in the log, so a start also logs those of all entries since the checkpoint. That covers what 0.2 wrote, from the first start of this release on.
If a log of 0.2 is damaged before that, nothing in it says what the gap held, and the replica still waits for a copy.

**Tests.** `consensus.TestWideDamageInTheMidstOfAnElectionSparesItsGroup`, `TestOnlyASeamThatFitsBothSidesBridgesAGap` and `TestAStartLogsTheSeamsThatAnEarlierReleaseLeftOut`.

**Cost.** 55 bytes of log for each replica and term, in a batch that is written anyway. A seam is a state record of a removed group, which earlier releases ignore.
