# 3096. A rehearsal on copied folders takes over the original's backups

**Found by** a tester who followed up suspicions from reading the code.

**How it showed.** Both clusters added instants to one folder, and `--keep` then removed the original's.

**Cause.** The history compared only the cluster's ID, which a branch shares.

**Fix.** From cluster version 7 on, a history records its branch and refuses any other. A moved cluster and a rehearsal look alike, so both need a new folder. Only a running command that has seen its cluster before and after a recovery follows it. A history of 0.6 gets its branch with its next instant.

**Tests.** `backup.TestAHistoryRefusesAnotherBranch`, `backup.TestARunningCommandFollowsOnlyARecovery` and `backup.TestAHistoryOfRelease06GoesOn`.
