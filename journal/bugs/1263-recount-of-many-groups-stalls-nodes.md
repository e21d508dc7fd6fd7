# 1263. Counting many groups again stalls nodes

- **Found by.** The tester of the operator's tools.
- **How it showed.** With 500,000 open groups, `recover` failed, and requests in another space waited 10 to 19 s.
- **Cause.** Each group's record was looked up several times, in random order, and whole shards' worth in one entry or delivery.
- **First attempt.** Sorted reports, sent one at a time, brought the longest wait to 1.9 s, and 5.8 s on busy cores. One entry still zeroed all groups and read all members, and another released them.
- **Fix.** A group's record names its recount and counts as zero in any other, so nothing is zeroed. Members are read, and groups released, in logged steps of 16,384 records. A note that enters or leaves the part not yet walked corrects the count at once (`machine/recount_steps.go`, `models/recount.pml`). A walk of records no longer sorts all the unsaved ones first. The longest wait in the case was 0.6 s, in one run.
- **Test.** `TestARecountOfManyGroupsTakesStepsWhileMembersEndAndMove`, `TestARecountsReportsAreDeliveredInOrderAndOneAtATime`.
- **Cost.** After a recovery, each group's record is 9 bytes longer. A shard with over 16,384 notes starts a recount even if none is a member's. Claims are still read in one entry, but memory bounds them.
