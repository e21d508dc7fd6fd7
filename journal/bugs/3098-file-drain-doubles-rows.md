# 3098. After a restore, a drain to a text file adds its rows again

**Found by** the tester of backups and the operator's tools.

**How it showed.** The file had 2,000 rows for 1,000 results, and the drain exited with 0.

**Cause.** Only a folder kept the state of a drain that had ended.

**Fix.** A text file keeps it in `.FILE.drained`, and a later drain asks a related cluster for those takes. A cluster with no origin in common may add to the file, as before.

**Tests.** `cli.TestADrainedFileIsNeitherDoubledNorReplaced`.
