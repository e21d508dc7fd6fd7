# 14. `node vouch` was refused during a restore that needed it

**Found by** the reviewer of replication, who wrote none of it.

**How it showed.** During a restore, one joining machine died and the other rebooted. The documented remedy exited with 3, "the cluster is being restored", and the restore never ended.

**Cause.** A gateway refused every connection until the restore had ended.

**Fix.** `status` and the `node` commands greet as an operator, which gets in. Until the restore ends, such a connection can run nothing else. Admitting every client would not do:
libraries wait out a refused greeting, but fail on a refused request. `status` now shows the nodes and its advice during a restore, and still exits with 3. It also says to restore
again if the first node is missing.

**Tests.** `server.TestTheNodeCommandsWorkDuringARestoreAndNothingElseDoes` and `cluster.TestStatusSaysToRestoreAgainIfTheFirstNodeIsLost`.

**Cost.** One optional key in the greeting, and one in a status. Without `--timeout`, `status` no longer waits some seconds for a restore.
