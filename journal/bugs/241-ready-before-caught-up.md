# 241. A restarted node was ready before it had caught up

**Found by** the tester of the fixes of recovery and membership.

**How it showed.** A node that had missed 270 MB was ready after 0.1 s. Stopping the next node then stalled writes until the copy had ended.

**Cause.** Readiness asked only that the replicas vote, and a heartbeat does not tell a follower how far behind it is.

**Fix.** A leader sends its commit index before its first heartbeat to a follower that may be behind (`consensus/goal.go`). A node is first ready once each of its shards' voters has heard from a leader
and has the log up to there. The goal does not move, so load cannot keep a node unready.

**Test.** `cluster.TestARestartedNodeIsReadyOnlyOnceItHasWhatItMissed`.

**Cost.** One small message for each follower after an election or a restart, which earlier releases ignore. Under their leaders, the first append stands in for it.
