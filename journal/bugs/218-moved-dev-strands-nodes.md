# 218. A moved `dev` folder left its other nodes behind

**Found by** the tester of the operator's tools, by reading.

**How it showed.** In a simulated cluster, a node that was given a new cluster ID, as `dev` does after a move to another file system, was a stranger for good to the nodes that held the other replicas.

**Cause.** `dev` separated its nodes without asking who else held replicas.

**Fix.** It separates them only if they hold all replicas. Otherwise they are copies like any under `serve`; see [branches](../cluster/branches.md).

**Tests.** `cluster.TestNodesAreNotSeparatedFromOthersThatHoldTheirReplicas`.

**Cost.** Such a move needs `node vouch`, since it copies a majority.
