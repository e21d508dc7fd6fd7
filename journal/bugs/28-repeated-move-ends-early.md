# 28. A repeated `move` exits with 0 while its tuples are in neither space

**Found by** a reading of the journal, by the reviewer of the request path, and by a record of requests under faults.

**How it showed.** With a target shard down or nearly full, a move timed out. Its second run exited with 0, and both spaces counted no job.

**Cause.** The first batch was in the source's outbox, and only the request that had put it there waited for it. "None" looked only at the bags.

**Fix.** Before a move answers "none", its gateway has each source shard wait for the moved batches in its outboxes (`Arrivals`). Before each batch it has each shard that the tuples may go to show a majority and room (`Room`),
so tuples stay within reach. A refusal for room follows a logged `Close`, since the request may be a retry that has won. `Room` is a read, where an empty `Out` would have cost a log entry.

A target that fails between the check and the delivery still leaves that batch in the outbox. No move succeeds until it has arrived, but a `wait` in the new space does not know of it.

**Tests.** `gateway/movesteps_test.go` and `leader.TestArrivalsWaitsForTheBatchesOfEarlierMoves`. The fault check now owes each batch of a library's move or cancel at once, where it allowed 250 ms for each tuple.

**Cost.** Two unlogged calls of cluster version 3. Each batch between spaces asks all its possible targets first, and waits for any that is down, even if no tuple would go there.
