# 333. A superseded process confirmed a stale read through a relay

**Found by** the second tester of the operator's tools.

**How it showed.** A copy of node A and node C elected leaders and confirmed 54 sets. Later reads went from the original A, through a third node, to the old leader, and 24 to 54 of them returned the old value.

**Cause.** A batch of calls carries the word of its sender's replica, which with the leader's makes a majority. A leader drops what a superseded process sends it, but here it heard the relay, which did not know of the copy.
The batch's header has no room for the sender's start.

**Fix.** A relayed batch attests nothing, so its reads wait for a round of heartbeats. The sender, the relay and the leader each drop the word, so one upgraded node among them is enough.

**Test.** `link.TestARelayedBatchAttestsNothing`.

**Cost.** One more round trip for a read while its node cannot reach the leader directly.
