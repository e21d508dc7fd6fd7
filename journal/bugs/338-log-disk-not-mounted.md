# 338. One start before a new log disk was mounted destroyed every identity

**Found by** the second tester of the core.

**How it showed.** The log's files were moved to a disk that was to be mounted on `data/log`, and the nodes started once before the mount. With the disks mounted, the cluster never returned.

**Cause.** Since [231](231-lost-log-taken-for-missing-disk.md), a log whose own folder is emptied counts as lost, and a new mount point is just that. Only a whole `data` could return afterwards.

**Fix.** No node can tell the two apart, and a lost log must be repaired. So the step can now be undone (`cluster/returned_log.go`). If the former member's log turns up while its other data is still set aside, the node
takes that data back and is that member again, also if it has joined under a new ID meanwhile.

**Test.** `cluster.TestNodesThatStartedBeforeTheirLogsNewDiskWasMountedAreThemselvesOnceItIs`.

**Cost.** The key `displaced` in `identity`.
