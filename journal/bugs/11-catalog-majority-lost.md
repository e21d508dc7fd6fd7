# 11. Losing two of the catalog's disks froze the cluster

**Found by** the reviewer of replication, who wrote none of it.

**How it showed.** In a cluster of nine, two nodes that held no shard lost their folders. Tuples flowed, but no node could join, no replica could be rebuilt and no backup could be taken, for good.

**Cause.** The catalog is a Raft group, and nothing could start it again, although every node has a copy.

**No automatic repair is safe.** Suppose that two keepers commit a token's revocation, answer the operator, and are then cut off before anyone else hears. The other nodes see exactly what they would see
had those disks been lost before the revocation. Empty nodes at the same addresses prove nothing either, since the folders may have moved. A backup from a copy has the same gap.

**Fix.** `node rebuild-catalog` says what is at risk and which nodes are silent, and goes ahead only with `--accept-loss`. It refuses while the catalog can still recover, and `status` names it only when it cannot.
It takes the newest copy from the nodes that answer, and founds the group again, with the code that founds a cluster.

The new catalog begins a generation, in the high bits of its version and of its group's indexes, terms and replica IDs. So all existing rules prefer it: news replaces older copies, and the old replicas count as removed.
If the old majority was only cut off, it gives way at its first contact. A generation has a random part, so one of two simultaneous rebuilds prevails. Space IDs and epochs jump ahead, so none is used twice.
Promoting the surviving replica alone would have been less code, but there may be none, and it may know less than a copy.

**Tests.** `cluster/catalog_rebuild_test.go` has lost disks, a catalog that returns, two rebuilds, power cuts and a cluster of version 2. `server.TestRebuildingTheCatalogNeedsConsent` runs the command.
The reviewer's reproduction expected the repair with no command, and `TestALostCatalogIsRebuiltFromTheNewestCopy` is that case with the command added.

**Cost.** None until it is used. It needs every node that answers to run this release, and raises the cluster version to 3.
