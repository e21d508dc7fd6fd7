# 68. Idle workers of a keyed bag exited when they reconnected

- **Found by** the reviewer of the request path.
- **How it showed.** Workers waited on an open pattern for 20 minutes beside crowded shards. At a rolling restart, 18 of 20 exited with "the request is older than the shard remembers".
- **Cause.** A waiting open take still names its last attempt, with that attempt's stamp. Its shard forgot the record, since a leader keeps only those of takers that are parked with it, and so refused the retry.
- **Fix.** Every 150 s a gateway logs a `Keep` for the next attempt of each such take, on the last attempt's shard. The retry then learns that its attempt missed. A `Keep` of the same attempt would not do, since a recorded miss is not renewed.
- **Tests.** `TestAWaitingOpenTakeKeepsARecordOfItsNextAttempt` in `gateway`, and `TestAWorkerThatWasIdleForWeeksCanReconnect` in the simulation.
- **Cost.** One small command for each idle worker every 150 s. A leader of an earlier release refuses it, which does no harm.
