# 413. A node that went back to 0.2 or 0.1 kept its ballast for good

- **Found by.** The tester of the operator's tools.
- **How it showed.** After step 3 of an upgrade, 88 MiB of ballast files stayed in a folder that 0.2 ran.
- **Cause.** Only a start of this release deleted them.
- **Fix.** While an older program may still open the folder, a node deletes its ballast as it exits (`Cluster.Close`).
- **Test.** `upgrade.TestARollingUpgradeFromEachRelease`.
- **Cost.** Until the last node is upgraded, a stopped node holds no room for its next start, as in 0.2. A node that is killed, and then goes back, still leaves the files to be deleted by hand.
