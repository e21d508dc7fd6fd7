# 347. After an accepted loss, sound nodes were ignored as clones

**Found by** the second tester of folders and disks.

**How it showed.** Two of the catalog's three disks were bad, and the loss was accepted. Two sound nodes that started later were shut out, and 12 of 15 shards stayed down.

**Cause.** Eras, a partial fix of [93](93-copied-cluster.md). The accepted loss took the catalog back behind an era, so the nodes that remembered it contradicted the next one.

**Fix.** Eras are removed. [Branches](../cluster/branches.md#eras-which-were-tried-and-undone) says why they were not mended.

**Test.** `cluster.TestSoundNodesRejoinACatalogThatAnAcceptedLossTookBack`.

**Cost.** An original that has been restarted since a rehearsal at its addresses is again unguarded against the used clones. That is open as 93.
