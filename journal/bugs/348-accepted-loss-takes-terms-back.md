# 348. After an accepted loss, nodes that kept running never found the recovered shards

**Found by** the second tester of folders and disks.

**How it showed.** All shards had leaders after `node vouch --accept-loss`, but a gateway served 8 of 30 bags, also 70 s later.

**Cause.** The shards went on from an old disk's terms. Nodes believe in the leader of the latest term that they have heard of, so they kept the lost ones, and passed them on.

**Fix.** An accepted loss moves each replica in doubt 2^20 terms ahead, or to the clock's seconds if that is more (`consensus/vouch.go`). The clock passes an earlier skip that the disk has forgotten too.
So terms grow for all who compare them, except after a third loss from the second's snapshot, which was bug [374](374-third-accepted-loss.md). To believe earlier terms instead was rejected, since a deposed leader could then mislead a healthy cluster.

**Test.** `cluster.TestANodeThatKeptRunningFindsTheLeadersAfterAnAcceptedLoss`.

**Cost.** Terms are large numbers afterwards. No new format.
