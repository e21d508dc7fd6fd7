# 422. A node that went back to 0.2 kept its snapshots for good

- **Found by.** The tester of the fixes of the catalog and the log.
- **How it showed.** 96 MiB of `data/log/N.snapshot` stayed in a folder that 0.2 ran, with nobody lagging.
- **Cause.** Only this release deleted them.
- **Fix.** They go with the ballast ([413](413-ballast-stays-after-going-back.md)): while an older program may still open the folder, a node deletes them as it exits. It keeps them if it knows of damage, since the repair may need them.
- **Test.** `consensus.TestKeptSnapshotsAreDeletedForAnOlderProgramUnlessARepairNeedsThem`, and `cluster.TestANodeDeletesItsKeptSnapshotsAtItsExitOnlyWhileItMayGoBack`.
- **Cost.** Until the last node is upgraded, a node that is restarted writes its snapshots again, and has none meanwhile, as in 0.2. One that is killed, and then goes back, leaves the files to be deleted by hand.
