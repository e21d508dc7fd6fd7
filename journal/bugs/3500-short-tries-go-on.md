# 3500. Short tries of a named request can go on for dozens of rounds

- **Found by.** CI. The fix of [3152](3152-late-plain-request.md) added a message to the making of a space, which changed the course of the test's one seed.
- **How it showed.** With round trips of 0.4 s and tries of 1.5 s, a named `inp` or `move` needed more than two tries beyond one long try. Over 130 seeds, about a fifth of the cases did, both at 522e53ee and later. Of 780 cases, 5 and then 14 had no answer after 20 more tries. So the test had passed by its seed's luck. Traces of each call showed three causes, all of which 0.6 has too. Whether the rise was chance was not measured.

| Cause | Fix |
|---|---|
| **The tries undid each other's shipment.** A delivery that takes a second counts as stalled, which a new stream's greeting is enough for. A try that had timed out then closed the attempt for all, and so did one whose 5 s were over. | A try gives a shipment up only if its own node cannot hear the target, or after 30 s (`kernel/runon.go`). |
| At a stall the leader also let the waiting repeats go on. They found the tuples set aside, and logged a miss. | They are told of the stall, and keep waiting (`leader/match/shipments.go`). |
| A repeat of a request that had ended needed up to five trips: a greeting, the name's record, and then the attempt's shard or the move's sources. Some nodes never fitted that into a try. | A take that runs on leaves [a trail](../requests/trails.md) at the other gateways. A repeat then needs one read. |

- **Tests.** `sim.TestShortTriesOfANamedRequestEndSoonAfterOneLongTryWould` is as strict as at 522e53ee again, for all six requests and eight seeds. `gateway.TestARepeatFollowsTheTrailOfATakeThatRanOn` is new.
- **A changed test.** `TestATimeOutClosesANamedShipmentOnlyOnceItHasStalled` asserted the first cause. It now asserts that a stall closes nothing and that a silent target does.
- **Cost.** A move whose target is down gets `timeout` about a second later. One may take effect up to 30 s after a reply of `outcome_unknown`.
