# 102. A put-back was dropped: for want of room, for its size, or with an evicted HTTP session

- **Found by** a tester who followed the reviewers' leads.
- **How it showed.** A cancelled take had won, and its tuple was gone for good: when other writes had filled the node's room for a silent shard, when an add had taken the tuple past 1 MiB, and when 300 other tokens had pushed its HTTP session out of the pool.
- **Cause.** The put-back was a plain `out`, with all of an out's refusals. The pool took a session without a user for idle, although it had takes to put back.
- **Fix.** An [undo](../requests/undoing-takes.md) carries no tuples, so neither limit applies to it. The pool evicts only a session that has nothing undecided, and a gateway carries an undo on after its client has left.
- **Tests.** `TestASessionThatMayHaveToUndoATakeIsNotEvicted` in `httpapi`, `TestAnUnknownTakeIsUndoneAndItsLateResultIgnored` in `session`, `TestAnUndoGoesOnWithoutItsClient` in `gateway`, and `TestAnUndoStoresTheTuplesOfEveryBagOnce` in `leader`.
- **Cost.** None beyond the undo's.
