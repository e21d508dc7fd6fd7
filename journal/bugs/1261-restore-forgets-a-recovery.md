# 1261. A restore forgets a recovery, so `load` calls lost rows loaded

- **Found by.** The tester of the operator's tools.
- **How it showed.** After a recovery, a backup and a restore, a repeated load exited with 0 beside no job.
- **Cause.** The loader learns of recoveries from the groups' bases, which a restored cluster starts anew.
- **Fix.** A backup carries the recoveries as one more setting, which needs no new format. The look-up of a space merges them with later ones.
- **Test.** `TestARestoredClusterKnowsOfEarlierRecoveries`.
- **Limit.** A backup that release 0.4 took has no such record.
