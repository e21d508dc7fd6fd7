# 997. A quota is passed in an outage

- **Found by.** A reading of the journal and of the manual's history, and the tester of groups, caps and values.
- **How it showed.** With shard 0 down, a space took 38 times its quota. It also passed it after a restart, and just after `space empty`. `TestShortForm` failed now and then, in the cluster whose bags widen all the time.
- **Cause.** Bookings were only in memory, so a shard that had not been heard counted as empty. After two seconds without an answer, each leader used all the room that it knew of. And leaders followed the catalog only at a tick.
- **Fix.** From version 5, shard 0 logs each changed booking (`leader/ledger.go`, `models/quota.pml`). A write is admitted only within granted room, and refused only by sizes that were confirmed after it came. Otherwise it waits, as a stalled call. `leader/settings.go` follows the catalog before each call, and holds calls whose space is newer than it. Logging coarse steps was rejected unbuilt, since a dead shard would then stand in with room that it never had.
- **Test.** `sim.TestAQuotaHoldsWhileShardsAreDown`, `sim.TestAnEmptiedSpaceHasItsQuotaAndItsPauseAtOnce`.
- **Cost.** A write that needs more room waits for a commit on shard 0, and for as long as that shard is down. A refusal that depends on other shards takes up to a third of a second. Spaces without a quota pay two comparisons a call.
