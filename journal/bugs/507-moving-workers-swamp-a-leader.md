# 507. When workers changed gateways, a busy campaign fell to a twentieth of its rate

- **Found by** a stress test. Workers move whenever servers join, so no fault was needed.
- **How it showed.** Six servers joined three, and 65,000 jobs/s became 3,100.
- **Cause.** Every 250 ms a gateway withdrew its last report of claims and sent another. Only an answer let it forget a departed worker's claims, so a slow leader stayed slow. Claims that a worker brought were in every report.
- **Fix.** [A gateway reports only changes](../jobs/leases.md), one report at a time.
- **Tests.** `TestASlowLeaderGetsNoFurtherReportsAndADeafGatewayStopsItsHeartbeats` and `TestAClaimIsReportedOnceToEachLeaderAndOnceAtItsConnectionsEnd` in `gateway`. `bench/claims join` measures it.
- **What is left.** The rate still dips for some seconds after a join.
- **Cost.** A move logs about 14 bytes for each claim, and each replica keeps 8 more for every claim.
