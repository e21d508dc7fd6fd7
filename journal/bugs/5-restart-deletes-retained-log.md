# 5. A restart deletes the log that one sound store needs to repair the others

**Found by** the reviewer of replication, who wrote none of it.

**How it showed.** One node missed a checkpoint while it was down, and both other stores of a shard were then damaged. All three logs had been sound, and the shard never served again.

**Cause.** The two had kept their log for the third. But `wal.Open` read only the segments that a replay needs, and `Start` deleted the rest. Damage always causes a restart.

**Fix.** No start deletes those segments. They stay, unread, until every member has caught up or the usual bounds on the log release them, because a plain restart
may come before the one that finds the damage. They are read only if the store lacks a checkpoint that `data/headers` lists, since they can be as large as the store.
Damage in them only makes the log begin later, and puts no replica in doubt. If the disk is too full to start, they go first.

That passed the case, but a new fault in the simulation still stopped most of its runs, for four more reasons:

- A leader needs the term of the entry before the first that it sends, and for the first entry on disk nobody knew it. It is now inferred, or read from `data/headers` (`term_ends.go`).
- A plain restart wrote a reset for each group of which it had read no entry, and so discarded the unread ones.
- A follower's applied index sent Raft back behind the start of the leader's log, although the follower had stored enough. Raft then asked for a snapshot, which a stateless leader cannot send.
- The stateless replica that was elected might have kept less log than another. It now gives way once.

**Tests.** The simulation's fault "the only sound store lags", `consensus.TestAStatelessLeaderWhoseLogIsTooShortGivesWay`, `consensus.TestTheLogThatWasKeptForASoundStoreOutlivesRestarts`, `TestALogThatWasKeptOverARestartGoesOnceNobodyLags`, and three in `wal/pinpoint_test.go`.

**Cost.** `data/headers` has a new key, which earlier releases ignore. A restart no longer frees the log that was kept for a node that is down, and a start with a damaged store reads it. A store that is further behind than the kept log
reaches is an old disk, and still repairs nobody.
