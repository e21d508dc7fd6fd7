# 1263. Counting many groups again stalls nodes

- **Found by.** The tester of the operator's tools.
- **How it showed.** With 500,000 open groups, `recover` failed, and requests in another space waited 10 to 19 s.
- **Cause.** Each group's record was looked up several times, in random order, and whole shards' worth in one entry or delivery.
- **Partial fix.** The walks use the records that they read. Reports are sorted by group, which took their delivery for 250,000 groups from 4.8 s to 1.0 s. Large reports go one at a time, also to their own shard. The longest wait in the tester's case was then 1.9 s in one run. In another, whose cores also ran a simulation and other cases, it was 5.8 s, which fails its limit of 5 s. Before reports were sorted and paced, it was 11.4 s.
- **Test.** `TestARecountsReportsAreDeliveredInOrderAndOneAtATime`.
- **What is left.** A shard still zeroes its groups and reads its members in one entry: 0.7 s for 250,000 groups, and 1.1 s for their 500,000 members. So millions of groups on one shard still stall its nodes. Logged steps would need a stage for zeroing, and a cursor that tells each change of a note whether it has been counted. That was not built.
