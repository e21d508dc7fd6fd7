# 404. After an accepted loss, later finishes lost their results or never ended

**Found by** the fixer of [369](369-accepted-loss-forks-the-catalog.md), who looked for what else remembers the lost time.

**How it showed.** On five nodes, `node vouch --accept-loss` took some shards back. Of 24 finishes made afterwards, 21 were confirmed, 3 timed out, and 16 results were stored.

**Cause.** Messages between two shards are numbered, and the receiver stores only the next number. A sender that had gone back used numbers again, so its new messages passed for stored.
A receiver that had gone back waited for messages that the sender had dropped.

**Fix.** The first leader after a loss logs `Renumber`, and adds its term to the numbers of later messages (`machine/losses.go`). A sender that finds its receiver short of what had already arrived tells it to skip ahead.
To lower the receiver's count was rejected: a delivery from the lost time, which a gateway may still carry, would then take a new message's place.

**Tests.** `leader/losses_test.go`, and `cluster.TestAnAcceptedLossOfAShardRaisesTheClusterVersion`.

**Cost.** A tick or two for the first message between two shards after a loss. Version 3 gains `Renumber`, the empty `Deliver` and a list in the ledger, so an accepted loss raises the cluster to it.
