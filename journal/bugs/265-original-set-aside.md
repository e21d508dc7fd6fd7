# 265. An original set its data aside for a rehearsal

**Found by** the tester of the fix of [93](93-copied-cluster.md).

**How it showed.** Two of an original's nodes started on machines where a rehearsal had run, while one node of that still did. Both restarted empty, and the original stopped answering.

**Cause.** A node that might be a copy gave up its data for any descendant branch that listed its address, after three seconds without a settled node of its own.

**Fix.** It does so only if its folder is known to be a copy, it has heard no other node of its branch, settled or not, and the other branch has a catalog leader.
Even then the data goes to `other-branch-*`, which unlike `set-aside-*` is never deleted.

**Tests.** `cluster.TestOriginalsKeepTheirDataBesideABranchThatTheyAreToldToJoin`, and `TestMovedClusterTakesInGatewaysNewNodesAndOldDisks` for the kept folder.

**Cost.** More old disks wait for an operator, and the kept folder takes room. A testimony has one more field. See [branches](../cluster/branches.md).
