# 3164. Restarting busy servers tipped a fleet into an overload

- **Found by** a tester of the system's limits.
- **How it showed.** A million slots ran on four servers, which were restarted in turn just after the boot. In seven runs, a slot idled for 1.5 to 29 s.
- **Cause.** A node was ready while it still replayed its log, so the next one stopped too soon. Each claim that moved got a timer. Once replies were late, pings outnumbered the requests, and gateways sent their clients to nodes that were as busy.
- **Fix.** A node saves before it stops, and is ready only after its replay. Moved claims need no timers, late replies bring few pings, and busy gateways keep their clients. [The design](../speed/boots-and-restarts.md) has the measurements.
- **Tests.** `consensus.TestARestartedVoterIsBehindUntilItHasReplayedItsLog`, `consensus.TestANodeThatSavesForItsRestartReplaysNothing`, `leader.TestClaimsThatMoveWithTheirWorkerNeedNoTimers`, `session.TestANodeWhoseRepliesAreSlowGetsFewPingsAndIsStillLeftInTime`, `gateway.TestANodeDoesNotTakeItsOwnLongTurnForIsolation` and `cluster.TestNeitherALongTurnNorAnOrderlyStopMakesBusyPeersOutOfTouch`.
