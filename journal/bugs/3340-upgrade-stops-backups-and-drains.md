# 3340. An upgrade ends continuous backups in silence, and stops every drain

**Found by** the tester of the operator's tools.

**How it showed.** Once the cluster version was 7, the running `backup --every` of 0.6 was refused at each try. It only warned, and all drains waited for it.

**Cause.** The raise asked the nodes what they support, and not the program on which the drains depend.

**Fix.** The mark of continuous backups says what their program supports. Release 0.6 rewrites the mark without that field at each instant, so it needs no change to tell. The version does not rise above it, no folder is marked meanwhile, and `status` says what to do. A program that is too old already cannot make the backups continuous. The new command ends at a refusal of its version or its token.

Two other designs lost. If new nodes served the old program, it would label data of version 7 as its own, and 0.6 would restore that wrongly. If the raise ended the mark, the drains would go on, and the site would have no backups.

The price is that the fixes of version 7 wait until that command is restarted, or `backup --stop` is run.

**Tests.** `cluster.TestTheVersionWaitsForTheProgramOfContinuousBackups`, `backup.TestContinuousBackupsEndAtARefusalThatWillStay` and `upgrade.TestContinuousBackupsGoOnThroughAnUpgradeAndLeaveTheWayBack`.
