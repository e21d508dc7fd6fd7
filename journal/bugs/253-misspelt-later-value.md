# 253. `work --until-done` exited with 0 if a later field of its pattern was misspelt

- **Found by.** The tester of the fixes of workers.
- **How it showed.** After one target's jobs were done, a worker for `("job", "KRAS", ?int)` succeeded at once while the `"kras"` jobs waited.
- **Cause.** A shard's tallies know a bag's types and first field only, and any tally counted as the pattern's past.
- **Fix.** A pattern with later values or ranges needs a proof: that very pattern has claimed a job, or it has one later value, which a finished job had (`machine/past_values.go`).
  Values alone would pass a pair that no job had together. Patterns alone would fail a stage that is narrower than its workers' pattern.
- **Test.** `TestOtherJobsOfItsBagAreNoPastOfAPattern`, and `leader.TestAShardRemembersTheValuesOfFinishedJobsAcrossARestart`.
- **Cost.** Two keys in the ledger of version 3, of about 350 KB at most. A finish reads its job while some field of the bag has had fewer than 64 values.
  A late worker fails after 30 s if its jobs were all cancelled, or were done under another pattern and the shard has no proof.
