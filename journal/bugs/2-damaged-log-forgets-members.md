# 2. One bad bit in a log lets a node elect itself with a removed replica

**Found by** the reviewer of replication, who wrote none of it.

**How it showed.** A replica was moved off a node that was out of reach. Before the next checkpoint, another voter restarted with a bad record
in its log. It and the removed replica elected a leader beside the real one, and 40 of 43 committed commands were lost.

**Cause.** After a gap in the log, `recoverFrom` sets the commit index back to the checkpoint, since the gap may hide entries that replaced later ones.
Raft takes its voters from the last applied change, and refuses to campaign only while a committed change is unapplied. With the index set back, a whole
move looked uncommitted, so the replica ran with voters that were two changes old.

**Fix.** A leader proposes a change only after applying the one before. So any log proves that all its changes but the last are committed, whatever a gap hides,
and every start raises the commit index that far. It does so without a gap too, because the damaged record may be the one that held the index.

**Test.** `consensus.TestADamagedLogNeverGoesBackToVotersThatItsGroupHasLeft`.

**Cost.** None.
