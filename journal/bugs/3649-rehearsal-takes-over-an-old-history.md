# 3649. A rehearsed upgrade takes over a backup folder of 0.6

**Found by** the tester of the operator's tools and the connectors.

**How it showed.** One backup of a rehearsal on copied folders went into the site's folder. That then refused the site, its drains waited, and a restore gave the rehearsal's data.

**Cause.** The fix of [3096](3096-rehearsal-takes-over-backups.md) let any branch claim a history that had recorded none.

**Fix.** Only a cluster without ancestors goes on in such a history. New nodes give their lineage at any cluster version, and the history records it, since a rehearsal may still be held at version 6. Release 0.6 skips that field. A node whose folder may be a copy begins no backup until it knows its branch.

A restored folder founds a branch at its first start, so the first version of this fix refused every restored site, which `backup.TestAHistoryOfRelease06GoesOn` showed. That branch now counts as having no ancestor.

A site that was once moved or recovered under 0.6 needs a new folder when it upgrades. The mark's last instant was considered as evidence for it, and dropped: a copy that was made since the last nightly backup has the same mark. A rehearsal whose backup goes through a node of 0.6, or is taken by the old program, still cannot be told.

**Test.** `upgrade.TestARehearsalCannotTakeOverAHistoryOfRelease06`.
