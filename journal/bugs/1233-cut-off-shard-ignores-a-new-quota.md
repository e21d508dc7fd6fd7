# 1233. A cut-off shard ignores a quota that was confirmed

- **Found by.** A reading of the fixes to quotas.
- **How it showed.** Setting a quota of 1 MiB succeeded, and a shard that was cut off from the catalog then stored 10 MB.
- **Cause.** The gateway waited only 3 s for the shards, and then reported success.
- **Fix.** It waits for all of them, as it does for a pause. Only a share, or the end of a quota, keeps the time limit.
- **Test.** `sim.TestAQuotaIsConfirmedOnlyOnceEveryShardEnforcesIt`.
- **Cost.** While a shard is down, setting a quota takes effect elsewhere, but ends with `outcome_unknown` at the caller's time-out. That includes a higher quota, since the silent shard may have missed the lower one too.
