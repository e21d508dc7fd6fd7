# 191. One used copy under `serve` made the original lose its jobs

**Found by** the tester of the operator's tools, after the first fix of [93](93-copied-cluster.md).

**How it showed.** Three folders were copied for a rehearsal. One of the copies later ran while its own original was down, and the original cluster kept 10 to 35 of its 100 jobs.

**Cause.** The copy had a second history with later terms, under the same cluster ID, and Raft preferred it.

**Fix.** The rehearsal begins a [branch](../cluster/branches.md) before it writes anything, so its nodes are strangers to the original's for good.

**Tests.** `cluster.TestOriginalKeepsItsHistoryBesideUsedCopies` and the others in `branch_test.go`.

**Cost.** See [branches](../cluster/branches.md).
