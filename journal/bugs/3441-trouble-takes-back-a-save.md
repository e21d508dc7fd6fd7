# 3441. The cluster's trouble took back a save

- **Found by** the tester of the fixes of saves.
- **How it showed.** A quota refused a script's `out`, and the next run resumed a step further back.
- **Cause.** The fix of 2461 took back a write in place after any failure, before the run's verdict.
- **Fix.** It does not after the cluster's trouble, nor if the job has since begun another write.
- **Test.** `cli.TestCaptures`, "nor after the cluster's trouble" and "but not if a later write has begun".
