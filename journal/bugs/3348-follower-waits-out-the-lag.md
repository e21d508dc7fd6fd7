# 3348. After a recovery, a follower waits for as long as the remaining node had lagged

**Found by** the tester of the operator's tools.

**How it showed.** After a recovery from a node that had been down for 60 s, a new row took 52 s, through as many good backups.

**Cause.** The recovery took the numbers of the backups back, and a held part waited for a number above the one that it had read.

**Fix.** A drain that reads a lower number waits for the backup after that one, since any number that is read after its takes will do. A running command also goes on from its own highest number, which frees all held parts at once, and the followers of 0.6 too.

The same cause could have repeated rows. A backup that was under way at the recovery recorded its high number as stored, which would have covered later parts that no backup had. Such a number is no longer recorded.

**Tests.** `exporter.TestAHeldDrainWaitsForOneBackupAfterARecoveryHasTakenTheirNumbersBack` and `backup.TestTheNumbersOfBackupsOutlastARecovery`.
