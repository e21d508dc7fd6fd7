# 449. `node drain` waited five minutes beside a bag that is updated all the time

- **Found by** the fault check's `hasty-operators`, once it had the workload `steady`. The fixer of 432 met it in the short form, and it then repeated in three runs of four.
- **How it showed.** Two draining nodes were not safe to switch off after 90 s.
- **Cause.** A leader gives way only when its successor has its indexes, and those counted as built only near the bag's present end. Updates kept that end ahead of the successor's unhurried build. Release 0.2 has the same code.
- **Fix.** The leader waits only as long as a build of that size can need: 15 s and 0.1 ms for each tuple.
- **Tried and removed.** A fixed goal, the bag's end at the first question. Alone it left three runs of five waiting, probably because such bags keep getting new indexes.
  And an index that had met it stayed ready for life, even with 30,000 of 630,000 tuples covered.
- **Test.** `cluster.TestAPlannedTransferGivesUpOnIndexesThatNeverGetReady`. `hasty-operators` showed the wait only with `--small-thresholds` and after other faults.
  In such runs, two of five faults took 60 and 81 s with no fix. With the bound alone, one of fifteen took 21 s, and the others at most 11 s.
- **Cost.** Beside such a bag, a planned transfer waits out the bound, and the new leader's first lookups may wait for the rest of the build.
