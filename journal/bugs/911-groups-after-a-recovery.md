# 911. After `recover`, a last job starts early, or never

- **Found by.** A review of the journal.
- **How it showed.** With the members' shard taken back, ten of twenty members counted twice. With the last job's shard taken back, one report was lost, and the job stayed hidden.
- **Cause.** A group was one counter that summed differences from several logs.
- **Fix.** All shards [count the members again](../jobs/recounting-groups.md). That also mends, at the upgrade, the hidden last jobs of a cluster that release 0.4 recovered.
- **Test.** `TestGroupsAreCountedAgainWhicheverShardsGoBack`, `TestLastJobsWaitForJustTheirMembersAfterARecovery` with a planted bug, and `models/recount.pml`.
- **Cost.** After a recovery, no last job appears until every shard is up and has room for messages.
