# 449. `node drain` waited five minutes beside a bag that is updated all the time

- **Found by** the fault check's `hasty-operators`, once it had the workload `steady`. The fixer of 432 met it in the short form, and it then repeated in three runs of four.
- **How it showed.** Two draining nodes were not safe to switch off after 90 s.
- **Cause.** A leader gives way only when its successor has its indexes, and those counted as built only near the bag's present end. Updates kept that end ahead of the successor's unhurried build. Release 0.2 has the same code.
- **Fix.** The goal is the bag's end at the first question, and an index that has met it stays prepared. That alone still left three runs of five waiting,
  probably because such bags keep getting new indexes. So the leader also waits only as long as a build of that size can need: 15 s and 0.1 ms for each tuple.
- **Test.** `store.TestASuccessorsIndexGetsReadyAlthoughItsBagOutrunsTheBuild`, and for the bound, `hasty-operators` in the fault check's short form.
- **Cost.** A new leader's first lookups may have to wait for the tuples that came since that question.
