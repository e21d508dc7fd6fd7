# 95. A reinstalled rack founded a second cluster

**Found by** the tester of the operator's tools.

**How it showed.** The three first nodes of a grown cluster started from empty folders with their old flags. They founded a new cluster beside the living one, and 30 of 30 probes missed a stored tuple.

**Cause.** An empty node heeded the members' messages only if it had no `--join`.

**Fix.** Any member's message to an empty node ends its right to found, and that of the founder that it greets. `serve --found` listens for 3 s first, which covers the longest wait between dials.
Heartbeats were not enough, because they end once a dead node's replicas are rebuilt, and a reinstallation takes longer than that. So the catalog's leader now calls every member that is down.
An empty node follows such a call only once all its `--join` addresses have said that they are in no cluster, so a restore on the old hosts keeps its nodes.
The nodes of `dev` do the opposite and ignore such calls. Otherwise a scratch cluster on a stopped member's port would join the real one.

**Tests.** `cluster.TestAWipedRackRejoinsAndFoundsNoSecondCluster` and `TestAnEmptyNodeWaitsForItsJoinAddressesBeforeItFollowsAnOldCluster`.

**Cost.** Founding with `serve` takes 3 s, and a new cluster on an old one's addresses needs all the old nodes stopped. A hello has one more optional key. A rack that is cut off from every living member can still found.
