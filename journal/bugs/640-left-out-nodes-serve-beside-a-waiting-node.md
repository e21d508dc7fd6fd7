# 640. Left-out nodes serve beside a recovered node that waits

- **Found by** an independent try at breaking the fix of [570](570-left-out-nodes-serve-beside-a-successor.md), on 240 simulated clusters of 3 to 12 nodes.
- **How it shows.** The recovered cluster has no leader of its catalog, as when its only node has rebooted. The nodes that were left out return and reach it. They went on leading shards, and so confirming writes that it never has, for as long as that lasted.
- **Cause.** They stopped only for a node that heard its catalog's leader. That condition belongs to following another branch, which gives data up. A later generation proves a recovery whether or not it can serve just now.
  Also, a recovered node that had yet to learn its branch sent only inquiries, and those made nobody ask back.
- **Fix.** The condition is gone, and such an inquiry from a member's address is answered with one.
- **Test.** `cluster.TestLeftOutNodesServeNothingBesideARecoveredNodeThatWaits`.
- **What held.** A return after a kill, after a partition and five minutes later, with one replica and with three.

The fix of [572](572-left-out-nodes-of-03-serve.md) was only read. It reaches the nodes of release 0.3 that call a recovered node, which in a large cluster need not be all. The manual now says so.
