# 1542. A wait never ends after upgrading a cluster that 0.4 recovered and restored

- **Found by.** A reading of the fix to bug 1386. The tester of the operator's tools reproduced it.
- **How it showed.** The recovery had lost a last job. After the upgrade, `wait` went on though all members were finished.
- **Cause.** Only the catalog started a recount, and a restored one knows of no recovery.
- **Fix.** A shard's ledger keeps its last `Respan` across a restore. A shard that has one, and has never had a recount, starts one. Other upgrades have none.
- **Test.** `TestAShardThatAnOlderReleaseRecoveredAndRestoredCountsItsGroupsAgain`.
