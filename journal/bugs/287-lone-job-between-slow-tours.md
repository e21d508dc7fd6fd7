# 287. A lone job on a far shard was passed over while a near shard had plenty

- **Found by.** The project's own test, on a busy machine.
- **How it showed.** `TestALoneJobOnAFarShardIsNotPassedOverForEver` failed now and then, and so did release 0.2: in 4 of 12 runs.
- **Cause.** Every 256th claim goes to the reservation pool, which asks the stocked shards in turn. The pool closed after 1.3 s without a taker. With jobs of over 5 ms, each tour so met a new pool, in which the worker's own node answered first.
- **Fix.** A pool stays while its pattern's stock table does, which is until 5 s after the last claim, or up to an hour while the gateway holds any claim. It keeps one waiting call on each dry shard for that long.
- **Test.** `scenarios.TestALoneJobIsNotPassedOverBetweenSlowTours`.
