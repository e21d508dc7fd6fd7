# 304. Copies that had waited beside a 0.2 original became no branch once it stopped

**Found by** the tester of the later fixes of copies.

**How it showed.** Two copies waited, and the operator stopped the original as `status` advised. They stayed in its branch, and the original later lost jobs to them.

**Cause.** To have once heard a node of 0.2 let a copy stay, for ever and in spite of all other evidence.

**Fix.** Such a node is now a witness like any other: it counts while it is heard, and a known copy needs half of each group. A witness must also have outlasted the original by a second.
Without that, a copy took over from any cluster whose nodes were stopped a moment apart.

**Tests.** `cluster.TestCopiesBesideOriginalsOfAnOlderReleaseBecomeABranch` and `TestACopyDoesNotTakeOverFromAClusterThatIsBeingStopped`.

**Cost.** None that was seen.
