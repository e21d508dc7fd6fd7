# 1187. An export of a serving bag waits for other shards

- **Found by.** The tester who recorded requests under faults.
- **How it showed.** With two of five nodes down, exports of bags on serving shards did not end.
- **Cause.** The search for bags waited for all five types of each field.
- **Fixed so far.** The probes that serve only for a note get 5 s (`TestAnExportDoesNotWaitForABagThatItLeavesOut`).
- **What is left.** The bag with the other kind of number is part of the answer, so the export must wait for its shard, unless it has `--strict-types`. But with several typed fields the first probes are open, and so need every shard. Directed probes for each mix of ints and floats would avoid that where there are few.
