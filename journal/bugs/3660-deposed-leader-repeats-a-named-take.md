# 3660. A deposed leader repeats what a named take ended with

- **Found by.** The developer who fixed [3500](3500-short-tries-go-on.md), by reading. It was shown only in a unit test.
- **How it showed.** A leader without a majority gave the repeat of a named `inp` or `move` its recorded "none" or count. If the space had been emptied meanwhile and the ID used again, a node that had not heard of that would so answer the new request with the old outcome.
- **Cause.** Only an outcome with tuples was looked up again behind a read barrier.
- **Fix.** Every ending of a named take is (`leader/match/takes.go`).
- **Test.** `leader.TestADeposedLeaderDoesNotRepeatWhatANamedTakeEndedWith`.
- **Cost.** One round of heartbeats for such a repeat. A first try pays nothing.
