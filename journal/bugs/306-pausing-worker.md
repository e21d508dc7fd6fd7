# 306. A worker that paused between jobs reached only the nearest shards

- **Found by.** The tester of the last fixes.
- **How it showed.** With pauses of 6 s, eight claims reached two of six shards.
- **Cause.** Each claim met a new reservation pool, which asked its shards together, and the nearest answered first. Keeping the pool for longer, as for 287, only moved the limit.
- **Fix.** From a pattern's second pool on, a gateway asks one shard alone first, taking all in turn (`gateway/explore.go`). It keeps the turns in a table of fixed size, which never expires.
- **Test.** `gateway.TestATakerThatAlwaysMeetsANewPoolReachesEveryShard` and `TestAHeadStartKeepsATakeFromNoOtherShard`.
- **Cost.** The first open take after a pause waits one more round trip if that shard has no match, and 0.1 s if it is silent.
