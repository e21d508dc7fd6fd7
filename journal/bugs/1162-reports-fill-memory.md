# 1162. Members' reports for a dead shard fill memory

- **Found by.** A review of the servers, as a likely neighbour of bug 1006.
- **How it showed.** In the simulation, any number of members finished while their last job's shard was down, and each left its job in memory. It was not tried on a real cluster.
- **Cause.** The bound on stalled outboxes looked only at a finish's results, and did not count the jobs that are kept with a report.
- **Fix.** Reports count with their jobs, and a member's finish stands by for its last job's shard too.
- **Test.** `TestFewReportsAreKeptForTheShardOfALastJobThatIsDown`.
- **Cost.** Once a sixteenth of a node's memory waits for such shards, members' finishes wait too, with their leases paused. Takes and cancels of members do not wait, and each still adds a small report.
