# 1250. A finished campaign's workers run the next campaign's jobs

- **Found by.** The tester of the clients' fixes.
- **How it showed.** A driver waited for its campaign, emptied the space and loaded the next. Workers that had not yet seen the end ran the old program on the new jobs, or failed after 30 s.
- **Cause.** The fix of [1177](1177-emptied-space-counts-as-done.md) began a new watch with the emptied space.
- **Fix.** A loop that runs until done belongs to the space in which it first knew of a job. It ends with that, and returns any job of the new one.
- **Test.** `TestAWorkerLeavesTheNextCampaignOfAnEmptiedSpaceAlone`.
- **Limit.** An idle worker exits with 0 even if others' jobs were thrown away, as in 0.4. To know better, it would need the cluster to answer pending waits before it empties a space.
