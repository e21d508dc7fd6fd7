# 999. A drained space stays full beside a dead shard

- **Found by.** A reading of the journal.
- **How it showed.** 20 s after a drain, every claim and `out` on healthy shards was refused.
- **Cause.** Shard 0's new leader never heard the dead shard, and leaders took only increases from its partial answers.
- **Fix.** The logged booking stands in for a silent shard (bug 997). Claims are refused only by sizes that were heard lately.
- **Test.** `sim.TestADrainedSpaceRunsWhileShardsAreDown`.
