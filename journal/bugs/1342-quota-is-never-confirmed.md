# 1342. A quota that is set during an outage is never confirmed

- **Found by.** `sim.TestAQuotaIsConfirmedOnlyOnceEveryShardEnforcesIt`, once its outage fell on shard 0.
- **How it showed.** `space set` went on waiting after all nodes were back.
- **Cause.** It asks a shard again after a part of the request's age. Advice to move makes that age negative, and the gateway's timer for a negative delay never ran.
- **Fix.** Such a timer runs at the next tick.
- **Test.** `gateway.TestATimerWithANegativeDelayRuns`.
