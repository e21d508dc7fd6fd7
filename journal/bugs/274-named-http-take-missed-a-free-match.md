# 274. An HTTP take with an `id` and a short time-out missed a free match

**Found by** the tester of the later fixes of takes and files. It is the rest of [233](233-short-http-timeout-misses-a-match.md).

**How it showed.** With `timeout_ms` of 1, 13 of 13 takes timed out that were the first to search a large bag on their fields.

**Cause.** A named take waits at its leader. Its cancel was logged while the leader was still searching.

**Fix.** The gateway times named takes too. When the time is up, it sends a `Reserve`, which queues behind the take, and cancels only once that has its first answer. Any match that it is offered goes back.

**Test.** `gateway.TestANamedTakeOutOfPatienceIsCancelledOnlyOnceItsShardHasSearched`.

**Cost.** A named poll with a time-out under a second takes one more round trip if it finds nothing, and a second if its shard is silent.
