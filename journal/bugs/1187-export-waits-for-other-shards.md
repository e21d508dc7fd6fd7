# 1187. An export of a serving bag waits for other shards

- **Found by.** The tester who recorded requests under faults.
- **How it showed.** With two of five nodes down, exports of bags on serving shards did not end.
- **Cause.** The search for bags waited for all five types of each field, and the scan left the types of numbers open.
- **Fix.** The search gets 5 s. After that, the export probes and scans each mix of ints and floats by itself, with the check of [1123](1123-ranged-export-fails-on-a-first-update.md) for sums that become floats.
- **Test.** `TestAnExportNeedsOnlyTheShardsOfItsOwnBags`.
- **Limits.** The bag with the other kind of number is part of the answer, so its shard is needed, and the time-out names `--strict-types`. The finder's case ignored that bag's place, and passes once it is on a serving shard too. A pattern with over five numbers still needs every shard, and an updated table of both ints and floats those of all five types.
