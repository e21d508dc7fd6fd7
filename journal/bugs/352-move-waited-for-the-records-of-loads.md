# 352. A move waited for the records of loads that did not exist

- **Found by** the tester of the last fixes of files and workers.
- **How it showed.** With a third of the shards down, 4 of 10 moves between healthy shards timed out. 0.2 moved them.
- **Cause.** Bug 299's fix always read two bags of the loading area first.
- **Fix.** The shard that has the batch says whether it may be a load's, and only then does the client read the records. It knows from the request IDs of load batches that it has recorded, which also covers loads of 0.1 and 0.2. A move passes that knowledge on to its targets.
  Plans without numbers now have IDs that start with `u`, and do not count. All records of numbers in a space are on one shard.
- **Not chosen.** A flag in the catalog would stop loads while that is down. A mark written by the loader would miss older loads. Asking all the source's shards first would stop an open move when one is down.
- **Tests.** `leader.TestAShipmentStopsOnlyWhereNumberedJobsMayHaveCome`, and `cli.TestNoMoveGivesTwoRowsOneNumber` for the refusals.
- **Cost.** Other moves save two scans. A batch of tuples with a job's fields, from a shard that has had numbered jobs or an older load in that space, still needs the shard of the records in both spaces: no answer is safe without them.
  Numbers are checked only from cluster version 3 on. Tuples that a program wrote with a load's name and numbers, on a shard that the load never reached, are no longer taken for its jobs.
