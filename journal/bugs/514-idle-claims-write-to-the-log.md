# 514. From about 50,000 claims on a node, idle claims wrote to the log

- **Found by** a review of the core at a million slots.
- **How it showed.** A million held claims cost 2 to 2.7 cores, and 20 to 47 MB/s of log.
- **Cause.** A crowded gateway's reports were over a second apart, so the leader logged each lease as ageing, and then as renewed.
- **Fix.** [One heartbeat keeps all of a gateway's claims](../jobs/leases.md) on a shard.
- **Test.** `leader.TestClaimsOfOpenConnectionsCostNoEntry`. `bench/claims idle` measures it.
