# 458. Replicas diverged if only some had the tests' small thresholds

- **Found by** the tester who followed up [suspicions](../checks/suspicions.md). Release 0.2 has it too.
- **How it showed.** One node of three had `SHARDLINE_TEST_SMALL_THRESHOLDS`. Once it led, over 20 of 100 taken tuples were back.
- **Cause.** Three thresholds decided what a logged command does: whether a take with a range gets a stand-in for a pick that has gone, how many returned jobs are listed,
  and which records a dropped space renews, and so when they are forgotten. The case shows only the first. The third was found by reading the machine's other thresholds.
- **Fix.** All three are constants, at their usual values. With small thresholds the leader logs a range's pick without a stand-in, so small tests still reach a take that must search again.
- **Not chosen.** Refusing peers and folders with the other setting needs a field in the greeting and one on disk.
- **Test.** `machine.TestReplicasApplyAlikeWithSmallThresholds`. `TestAFullListOfReturnedJobsDoesNotGrow` covers the limit that small thresholds no longer reach.
- **Cost.** None without the switch. A node of 0.2 that has the switch still differs from every node of 0.3, and so may a replay of its log.
