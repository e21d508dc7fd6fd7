# 13. A restore never ended if a folder was lost between two promotions

**Found by** a reading of the journal, and by the reviewer of replication.

**How it showed.** A joining node lost its folder in a window of about 20 ms, and the cluster was still being restored five simulated minutes later.

**Cause.** A restored group went from one voter to three by two promotions. With two voters, the loss of either stops it.

**Fix.** Both learners get their votes in one [joint change](../cluster/joint-memberships.md), whose majority is the first node and either of them.
The first node's own disk remains the only one that counts until the restore ends. If it is lost, nothing has been served yet, and the restore is run again.

**Test.** `cluster.TestARestoreOutlivesAJoiningNodesFolderAtAnyStage`.

**Cost.** As for bug 1. Every restored cluster has the latest version.
