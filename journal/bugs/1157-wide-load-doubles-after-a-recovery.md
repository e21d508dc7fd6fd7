# 1157. After a recovery, a repeated load doubles a wide bag's rows

- **Found by.** The tester of the late fixes.
- **How it showed.** The bag's home and the load's plan went back. A repeat left about 5,360 jobs for 3,000 rows.
- **Cause.** The load looked at its bag only if a plan had survived. The home had forgotten the batches' names, while other shards still had their rows.
- **Fix.** If the plans' shard went back and no plan is later, new plans are refused for a keyed or wide bag that has had tuples.
- **Test.** `TestALostRecordDoublesNoRowOfAWideBag`.
- **Cost.** The first new file for such a bag needs `--again` once. After that, a file whose record was lost counts as new.
