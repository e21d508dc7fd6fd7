# 94. One start without a mounted disk destroyed every node's identity

**Found by** a tester who followed the servers' leads.

**How it showed.** Each node's `data` was a link to a disk that was not mounted yet. The nodes exited, but had taken new IDs first. With the disk back they set their data aside, and the cluster never returned.

**Cause.** A missing catalog counted as damage, and starting afresh kept the old ID nowhere.

**Fix.** A member refuses to start if `data`, `data/log` or `data/store` is a link that leads nowhere, or if one of the first two is an empty folder, as a mount point is. A `data` that is gone altogether
still counts as lost. So `identity` keeps the former ID until the node has joined again, and the node is that member once more if its data returns first. That is safe, since the new ID has promised nothing,
and the mirror and the peers judge the returned disk as they do any other.

**Tests.** `cluster.TestAStartWithoutAMountedDiskChangesNothing`, `TestNodesThatStartedWithoutTheirDataAreThemselvesOnceItIsBack` and `cli.TestDataFolders`.

**Cost.** An operator who puts a new empty folder in place of `data` or `data/log` must remove it. The very folder that was in use, once emptied, counts as lost. `identity` has the optional key `former`, which older releases ignore.
