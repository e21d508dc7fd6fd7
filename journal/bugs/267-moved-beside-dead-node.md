# 267. A folder moved beside a dead node stopped every shard

**Found by** the tester of the fix of [93](93-copied-cluster.md).

**How it showed.** With one node of three down, a second's folder was moved to another disk. Nothing served until `node vouch`.

**Cause.** A copied folder needed half of each group to answer, in case its original went on with the rest.

**Fix.** A lone copy with its original's address and boot needs only one settled node. The two cannot run at once, and the mirror and the starts tell which is behind. It still counts as a copy, so that copies of all nodes become a branch.

**Tests.** `cluster.TestFolderMovedWithinItsMachineServesBesideADeadNode`.

**Cost.** `identity` has the key `copy.in_place`. The node still waits half a second, and needs `node vouch` if its machine has also rebooted, as any rebooted node then does.
