# 570. Nodes that a recovery left out go on serving beside it

- **Found by** an independent test of `shardline recover`.
- **How it shows.** One node of three is recovered, and later replaced by an empty one at its address. The other two return and reach it. They confirmed 1,978 writes in 5 s, none of which the cluster had.
  The same followed a second recovery from a disk that was older than the first, and two recoveries across a partition.
- **Cause.** A node stopped only if a member with a known ID named that node's branch among its ancestors. A successor has another ID and knows no ancestors, and neither of two sibling branches is the other's ancestor.
- **Fix.** It stops if any node of another branch, at a member's address, has a later generation of the catalog. Only a recovery begins one, and every node has the catalog. The branch's flag `Recovered` is gone.
  Telling new nodes the ancestors would have needed a longer welcome, and would not have ordered siblings.
- **Tests.** `cluster/recover_again_test.go`.
- **Limit.** The clock orders siblings. Two that begin within the same 4 s do not stop each other. If the earlier one's generation is ahead of the clock, the later one stops instead, and says why.

`status` also told the operator to start the left-out nodes again (571). After a recovery, it now names the empty folder.
