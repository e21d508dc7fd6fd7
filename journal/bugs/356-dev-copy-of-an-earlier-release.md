# 356. A trial in a copy of a `dev` folder of 0.2 took over its original

**Found by** the second tester of folders and disks.

**How it showed.** The trial ran on another port, and its `space empty` deleted the tuples on a node that had joined the original. With no such node, the original served nothing until `node vouch`.

**Cause.** A folder of 0.2 has no record of its place, so it missed the check of 334. It also kept its original's mirror, which then showed the original to be older.

**Fix.** If nodes outside such a folder hold replicas, `dev` refuses it at any address but its former one. Otherwise its nodes get mirrors of their own (`cluster/separate.go`).
With outside nodes and at the same port, a copy looks like a plain upgrade. That is open, as it was, in [93](93-copied-cluster.md).

**Tests.** `cluster.TestAnOlderReleasesFolderThatNeedsOtherNodesMustKeepItsAddress` and `TestATrialOfAnOlderReleasesFolderLeavesItsOriginalsMirrorAlone`.

**Cost.** An original with outside nodes must start once at its former port. For one without, the first start of this release counts as a reboot. `identity` has the key `own_mirror`.
