# 1197. A node that starts afresh leaves its log's disk, or cannot start

- **Found by.** A tester of the fixes of recovery.
- **How it showed.** With `data/log` as a mount point, the new log was silently made on the disk of `data`. If `data` had its own disk too, every start failed with "device or resource busy".
- **Cause.** The log's folder was renamed with the rest, though it was a mount point or a link to another disk.
- **Fix.** Such a folder stays, and the log's files are set aside within it. Only names that the log would use are moved, so a user's files on that disk are not deleted with them.
- **Test.** `TestANodeThatStartsAfreshKeepsItsLogOnItsOwnDisk`.
