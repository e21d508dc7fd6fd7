# 143. Workers that have long waited for a job or a finish end after a short outage or an election

**Found by** a tester who followed the others' leads.

**How it showed.** On a crowded shard, workers that had waited for 20 minutes ended with "the request is older than the shard remembers" once they sent their request again.

**Cause.** A leader gave its blocked takers a record only in the round in which it forgot, so one that was away just then had none. A finish's record was forgotten while its results still waited.
Since crowded shards move their records to disk, both took a day, and no longer 20 minutes.

**Fix.** A taker gets its record once it has waited for ten minutes. A round in which a delivery has been stalled for a minute forgets nothing. A loop that gets `outcome_unknown` all the same makes its request anew.

**Tests.** `leader.TestATakerThatHasWaitedForDaysMayBeAwayWhileItsShardForgets` and `TestAFinishIsRememberedForAsLongAsItWaits`, on a simulated clock.

**Cost.** One logged `Keep` every ten minutes for each taker that has been blocked that long. Records outlive their day for as long as a shard's results cannot be delivered.
