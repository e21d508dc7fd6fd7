# 67. Finishes that wait for one shard stop the healthy shards

**Found by** the reviewer of the request path, and by a stress test.

**How it showed.** Once 8 MiB of finishes waited for a dead or full shard, their node answered no write to the jobs' shard, no large write at all, and few HTTP takes.

**Cause.** A `Settle` counted in its stream's window and the node's backlog until its results had arrived. Its own shard answered pings, so it never counted as stuck.

**Fix.** A leader whose deliveries have got nowhere for a second says so to the calls that wait for them. Those then count as stuck. That removed the only bound on the outbox, so past a share of memory
the leader does not log further settles for that shard, and keeps their leases from running. See [waiting for a shard](../requests/waiting-for-a-shard.md).

**Tests.** `sim.TestShardsWithAMajorityServeWhileOthersAreDown`, which asks for progress before anything is healed, and `leader.TestAStalledOutboxIsBoundedAndCostsNoClaim`.

**Cost.** A notice of cluster version 3, sent only during a stall. Writes behind a full window still wait for that first second.
