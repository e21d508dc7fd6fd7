# 3341. One backup by the new program hides all instants from 0.6

**Found by** the tester of the operator's tools.

**How it showed.** The new `backup` added an instant to a history of 0.6, which 0.6 then refused as a whole.

**Cause.** The index and the manifests were labelled with the program's version.

**Fix.** A manifest has the cluster's version at its instant, and the index stays at format 6. So 0.6 restores each instant from before the raise, refuses the later ones, and adds nothing behind those. Only a rebuilt index with an instant that stands apart has format 7, since 0.6 would prune that one's files.

Refusing the old folder, as 0.6 did with 0.5's, would end continuous backups at the raise ([3340](3340-upgrade-stops-backups-and-drains.md)). `--keep` still removes old instants when their time has come, as 0.6's would have. Sparing the last one of version 6 would hold a second copy of the data for good, with no way to remove it.

**Tests.** `upgrade.TestContinuousBackupsGoOnThroughAnUpgradeAndLeaveTheWayBack`.
