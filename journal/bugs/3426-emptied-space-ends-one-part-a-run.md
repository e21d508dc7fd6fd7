# 3426. After an emptying, each run ends only one of the held parts

**Found by** the tester of the fixes to loads and drains.

**How it showed.** Five parts needed six runs, and no message said that more were hidden.

**Cause.** The first part's error ended the run.

**Fix.** The run ends all unfinished parts, begins none, and reports them together.

**Test.** `cli.TestPartsWaitForABackupWhileTheDrainGoesOn/emptied`.
