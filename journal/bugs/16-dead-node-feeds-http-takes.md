# 16. A node's stop or crash lost later tuples to HTTP takes that had ended

- **Found by** the reviewer of the server, for a stop, and a tester who followed leads, for a crash.
- **How it showed.** Fifty callers waited with `in` and no `id`. Their node stopped, and they saw their connections close. Fifty jobs were then written through another node, and none was left.
- **Cause.** A directed take waits at its leader, which keeps a silent node's waiters for 2.5 s and logs them as soon as there is a match. The outcome was recorded for the HTTP API's session, which had died with its node.
- **Fix.** An unnamed HTTP `in` or `claim` sets `offers`, and then waits by reservation (`gateway/offered.go`), so only a living node commits it. A stopping node, also when the whole cluster stops, answers its waiters with 503,
  interrupts the other requests, and waits for their undos before its loop ends. A node whose loop has failed still tells each caller the ID that recovers its take. See [the design](../requests/http-takes.md).
- **Tests.** `TestHTTPTakesOfANodeThatHasGoneTakeNothing` and `TestWaitingHTTPTakesAreServedInOrder` in `server`.
- **Cost.** Such a take needs one more exchange with its leader, unless the last one left a hint. A stop takes up to 10 s longer if a shard does not answer. No stored format changed.
- **What is left.** A node that dies between the commit and the reply loses that one take. Nobody can tell whether the reply got through, so only an `id` covers it.
