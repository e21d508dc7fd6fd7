# 233. An HTTP take with a short time-out missed a match that was there

- **Found by** the tester of the fixes of takes.
- **How it showed.** With `timeout_ms` of 1, 18 of 200 unnamed takes from a stocked bag timed out. Under 0.2 none did.
- **Cause.** Since the fix of bug 16, such a take first asks for an offer. Its cancel could overtake that, while before it was logged behind the take.
- **Fix.** For a time-out under a second, the gateway times the wait (`patience_ms`), and ends it only once the shard has said that no match is free. A least time-out for all would have slowed every poll of an empty bag.
- **Tests.** `TestATakeOutOfPatienceWaitsForItsShardsFirstWord` in `gateway`, and `TestAnHTTPTakeWithTheShortestTimeoutGetsAMatchThatIsThere` in `server`.
- **Cost.** A new key in requests. Such a time-out is counted in the node's ticks, and lasts a second if the shard, or that of a claim's read, is silent.
