# 3430. A follower that is stopped before its backup exits with 3

**Found by** the tester of the fixes to loads and drains.

**How it showed.** It said "context canceled", where the guide promises 4.

**Cause.** The end of its wait was reported as an interruption.

**Fix.** It says that a part waited for a backup, and exits with 4.

**Test.** `cli.TestPartsWaitForABackupWhileTheDrainGoesOn/emptied`.
