# 423. A named open take ended with `timeout`, and then took a later tuple

**Found by** a tester of the limits and the manual's promises.

**How it showed.** A client lost its link to the node at which a named take with an open pattern waited. It moved, and timed out at the next node. A match that was written afterwards vanished.

**Cause.** A gateway drives such a take without its client. The second one answered the cancel from memory, and the first went on until it noticed the dead connection.

**Fix.** From version 3, each `Advance` carries its request's library ID. Before a gateway says `timeout`, or that it has no room, it has the home shard record that ending under the slot, by the same compare-and-set.
An attempt that came first is decided first, and none is entered later. A home shard's `disk_full` is recorded likewise. A retry has another library ID, so the name stays open. Clients of 0.2 gain this too.

A request's first copy now says `fresh`. Its gateway has the only copy, and answers from memory as before. Below version 3, the clients turn the `timeout` of a named take that has changed connections into `outcome_unknown`.
Doing only that, at every version, would have been shorter. But a client cannot tell which patterns are open in a space with keys, so takes that truly changed nothing would have lost their `timeout` for good.

**Tests.** `leader.TestAnEndedCopyOfANamedTakeGetsNoAttemptButItsRetryDoes`, `gateway.TestANamedTakeThatMayHaveACopyElsewhereTimesOutThroughItsHome`,
`session.TestANamedTakeThatWasResentTimesOutOnlyWhereEveryCopyEnds`, and its twin in `test_engine.py`. The Spin model has no cancel of this kind.

**Cost.** One logged command for the time-out of a named open take that was sent again, or by a client of 0.2. If its home shard is down, that ends with `outcome_unknown`.
