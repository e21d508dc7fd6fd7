# 3347. Continuous backups end after a recovery, at a node that has joined since

**Found by** the tester of the operator's tools.

**How it showed.** The command exited with 4, and said that its folder had another branch's backups. The fix of [3096](3096-rehearsal-takes-over-backups.md) had caused this. Its test forged the lineage, and so never asked a real node.

**Cause.** A node that joined a branch learned only its ID, and so told the command of no ancestor.

**Fix.** The ancestors go with the catalog to a node that joins. Dropping the check of ancestors would have let the command follow any later recovery of any copy. A command that is refused while drains wait for its folder now exits with 4 and says so, where it exited with 2.

**Tests.** `cluster.TestNodesThatJoinAfterARecoveryKnowItsLineage` and `backup.TestContinuousBackupsEndAtARefusalThatWillStay`.
