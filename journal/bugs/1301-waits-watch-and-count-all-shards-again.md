# 1301. Each look of a wait watches all shards anew, and its end counts them up to ten times

- **Found by.** A trace of the fault check. It is one cause of bug 171.
- **How it showed.** HTTP waits on a keyed or open pattern took up to 47 s after their last job. Each try of 2 s needed four rounds of all 64 shards in a row: a count, two rounds of a probe, and nine counts side by side.
- **Cause.** The first count only renewed the space's ID. The others looked for parked jobs, and for jobs with the other kind of number. Besides, every look of a wait or an `inp` that met a match withdrew all its watches, and the next made them again. So a slow cluster had more to do.
- **Fix.** The name is looked up beside the wait. A shard that confirms a wait's watch says if it has no bag that those counts could find anything in, and the Go client then leaves them out. So such a wait has two rounds. Keeping dry watches between looks was [undone](1470-standing-probe-misses-a-moved-job.md).
- **Not done.** Python's wait still counts. It has no tries that start afresh.
- **Tests.** `gateway/wait_rounds_test.go`, `leader.TestAShardSaysWhatAWaitsClientNeedNotCount` and `campaign.TestAWaitCountsOnlyIfJobsMayBeParked`.
