# 3109. A full disk of backups is never pruned

**Found by** the tester of backups and the operator's tools.

**How it showed.** Once the disk was full, every backup failed, whatever `--keep` said. A killed backup's files did the same.

**Cause.** Files were removed only after a commit.

**Fix.** A backup prunes first, and keeps the newest sound instant. With no room even for the index, the files go before it. A bucket has no lock, so a killed backup's files there still go after the commit. Making room changes the index, so two commands on a bucket could have stopped each other for ever. A commit therefore goes on if the index still ends with its parent (`models/backup_history.pml`).

**Tests.** `backup.TestABackupPrunesBeforeItWritesAndKeepsTheNewestSoundInstant` and `cli.TestBuckets/history`.
