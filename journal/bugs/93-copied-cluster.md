# 93. A copy of a cluster's folders mixed its history into the original

**Found by** a tester who followed the servers' leads.

**How it showed.** A `dev` folder was copied for a rehearsal, and started on other ports beside the original. The original then held tuples of the rehearsal, and lost up to 95 of its 100 jobs.

**Cause.** Starts tell one copied node from its original. Three copies vouch for each other, and write a second history under the original's cluster ID, terms and indexes.

**Fix.** Copies of all nodes become a [branch](../cluster/branches.md), whose nodes never hear the original's. A copied majority waits. `dev` also records its folder's place, and gives a copy a new cluster ID and mirrors of its own,
which keeps the original's clients away. A `dev` folder of an earlier release has no such record, so it becomes a branch at its first start, copy or not. Any node refuses to start while another process holds its mirror.

The first fix had only `dev`'s cluster ID and the mirror's lock, and left [191](191-serve-copy.md).

The bug is still open for [clones that keep their addresses](../cluster/branches.md#clones-at-the-same-addresses). No node can decide that for an original that has committed nothing since. Most others are now protected by [landmarks](../open/93-clones.md).

**Tests.** `cluster/branch_test.go`, and `cli.TestDataFolders`, in "a copied cluster" and "a copy of a running node".

**Cost.** See [branches](../cluster/branches.md), which also lists the copies that still cannot be told from a move.
