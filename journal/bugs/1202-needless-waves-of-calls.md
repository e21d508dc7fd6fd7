# 1202. Counts, waits and moves ask in waves the shards that they all need

- **Found by.** The fault check and its short form, on full processors. It is one cause of bug 171.
- **How it showed.** An HTTP `wait` or `move` with a time-out of 2 s failed again and again, for up to a minute, since each try starts afresh.
- **Cause.** A count asked a first wave of shards before the rest. The widest wave was rounded down, so a `wait` could need a further hop in each round for one call. A move over all shards asked for its turn at one, and only then at the others.
- **Fix.** Counts and turns begin at their widest, which is no longer rounded. A move over all shards lines up at the first only once it has met a rival. Such requests still have [many hops](../open/171-five-replicas-break-the-bound.md#counting-hops).
- **Tests.** `TestRequestsThatNeedEveryShardAskThemAllAtOnce` and `TestAMoveOverAllShardsGetsItsTurnInOneHop` in `gateway`.
