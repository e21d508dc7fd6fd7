# 1158. After a recovery, a numbered load brings done jobs back

- **Found by.** The tester of the late fixes.
- **How it showed.** Two files were loaded and done, and their plans were lost. A repeat of the second wrote its 500 jobs again.
- **Cause.** The guard went by the numbers that were still in the bag. An empty bag started at 0, which gave the batches new names.
- **Fix.** The rule of [1157](1157-wide-load-doubles-after-a-recovery.md) replaces that guard. It also counts jobs that were finished or taken, and applies only if the plans' own shard went back.
- **Test.** `TestALostRecordBringsNoDoneJobBack`.
- **Cost.** As for 1157, for each numbered bag that has had jobs.
