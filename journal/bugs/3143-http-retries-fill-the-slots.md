# 3143. HTTP retries for a stopped shard make their node refuse every HTTP request

- **Found by.** The tester of the request path of release 0.6.
- **How it showed.** After 81,920 tries of 3,000 callers, the node answered `overloaded` for healthy shards too.
- **Cause.** A write with an unknown outcome kept its slot until its shard answered, and all of a token's callers share four sessions.
- **Fix.** A session that serves HTTP frees the slots of such requests when it runs out (`session/orphans.go`). Their callers have been told `outcome_unknown`, and learn the rest by a repeat.
- **Test.** `session.TestRequestsThatWereGivenUpKeepNoSlotFromOtherHosts`.
- **Rejected.** Letting a repeat share the slot of its ID. Callers that give each write a new ID would still fill the slots.
- **Cost.** A claim that such a request wins later is not released, and runs out instead.
