# 3644. `status` said nothing of continuous backups that had died

- **Found by** a tester of the operator's tools.
- **How it showed.** No row reached a follower's folder, and only its log and Prometheus told why.
- **Cause.** The cluster's advice on backups covered only their version.
- **Fix.** It now names a backup that is three intervals and at least 15 s old, and the dashboard shows that advice. This goes by the node's clock, and decides nothing.
- **Test.** `TestContinuousBackupsThatHaveStoppedAreShown` fails without the fix.
