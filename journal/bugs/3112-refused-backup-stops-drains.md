# 3112. A refused `backup --every` has stopped all drains

**Found by** the tester of backups and the operator's tools.

**How it showed.** The command exited with 2, and every drain waited from then on.

**Cause.** It marks the backups as continuous before its first instant, and left that mark.

**Fix.** It takes back a mark that it has set, unless another command has gone on from it. If it cannot, or had stored an instant, it exits with 4 and names `backup --stop`.

**Tests.** `backup.TestContinuousBackupsThatAreRefusedLeaveNoMark`.
