# 3111. Rows wait for up to eight backups

**Found by** the tester of backups and the operator's tools.

**How it showed.** With ints and floats in two fields, rows took 7.9 intervals. A follower of values idled for most of each.

**Cause.** Each bag's round waited for a backup of its own, and nothing was taken meanwhile.

**Fix.** A part is filled from all bags and waits once, while the next ones are filled. [The design](../files/held-parts.md) has the options.

**Tests.** `cli.TestPartsWaitForABackupWhileTheDrainGoesOn`, `cli.TestBuckets/held_parts` and `cli.TestADrainToAFileTakesFromAllBagsBeforeItWaits`.
