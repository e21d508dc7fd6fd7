# 985. A second drain stops the first, and a stopped follower leaves its file unfinished

- **Found by.** A trial as a chemist, and the tester of files.
- **How it showed.** A refused drain deleted the first one's unfinished values. A follower with a backlog of values exited with 3 at SIGTERM.
- **Cause.** The folder of values was cleaned without a lock. A take had up to 65,536 values, and a follower 10 s for all of them.
- **Fix.** Drains share a lock on the folder, and only a lone one cleans it. A follower with values takes 256 tuples at a time, ends its part when that is due, and gives up only after 10 s without headway.
- **Test.** `TestUnfinishedValuesAreRemovedOnlyIfNoDrainRuns` and `TestAFollowerWithValuesLeavesItsBacklogWhenToldToStop`.
- **Cost.** A follower with `--values` is slower on rows that have none.
