# 450. After an election, a scan was lost because counters that it cannot match had been updated

- **Found by** the tester of the core, following a `scan_lost` in the fault check with five replicas. Release 0.2 has no such refusal.
- **How it showed.** `("result", ?int, ?float)` was lost to adds on thousands of counters of other names and lengths, and `(?, ?int, ?float)` to a few of its length.
- **Cause.** Patterns with no later values skipped the exact list of 330 and went to the hashed buckets. A scan read only one of 1,024, which any bag could share.
- **Fix.** All patterns are listed, and those without later values are the first to leave a full list. A scan takes the least of the buckets for its signature, its name and its types.
  Each grows with every replacement of a match, so their least does too.
- **Test.** `leader.TestAScanOutlivesItsLeaderBesideCountersThatItCannotMatch`.
- **Cost.** The ledger's list of version 3 holds more entries. Beyond 256 patterns, thousands of counters with the scan's own types can still end it.
