# 1650. An rdp beside a worker of scripts passes over the oldest match

- **Found by.** The tester of the fix to [1452](1452-strangers-wait-for-results.md).
- **How it showed.** In a large bag on one shard, two of eight reads returned a new result.
- **Cause.** While a match was announced, an `rdp` ran as an `rd`, which a new tuple answers during its search.
- **Fix.** It runs as a probe. Only a "none" is held back, and the probe then runs again.
- **Test.** `gateway.TestAReadProbeHoldsBackOnlyItsNone`.
