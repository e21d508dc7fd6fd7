# 141. An outage of 15 s ends workers with large results, and throws their work away

**Found by** a tester who followed the others' leads.

**How it showed.** Two of three nodes froze while 48 results of 1 MB were on their way. `shardline work` exited with 3, `space.work` raised `OutcomeUnknown`, and no result was stored.

**Cause.** Past its share for silent shards, a gateway ended writes with `outcome_unknown`, which no loop repeated.

**Fix.** The gateway keeps only such a write's slot, and asks its client for it again when the shard is back. Loops also repeat a request after `outcome_unknown`, which a node of 0.2 still gives.
See [waiting for a shard](../requests/waiting-for-a-shard.md).

**Tests.** `sim.TestShardsWithAMajorityServeWhileOthersAreDown`, `TestALoopRepeatsEveryRequestWhoseErrorWillPass`, `session.TestAWriteThatItsNodeAsksForAgainIsTheSameRequest` and Python's `test_outages.py`.

**Cost.** The keys `resends` and `again`, and the unlogged call `Standby` of cluster version 3. A library's write without a time-out now waits where it used to fail. HTTP is as before.
