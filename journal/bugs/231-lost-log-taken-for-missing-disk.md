# 231. A node that had lost its log's files would not repair itself

**Found by** the simulation, in seed 40.

**How it showed.** The only segment of a log was deleted. The node refused to start, and asked for its disk to be mounted.

**Cause.** The fix of [94](94-missing-mount.md) takes any empty `data/log` for a mount point.

**Fix.** The identity records the place of the log's folder. If the empty folder is that very one, its files are lost, and the node repairs itself as it did before.

**Tests.** `cluster.TestAnEmptyLogFolderIsRepairedOnlyIfItIsTheSameFolder`, and that seed. The simulation now tells its nodes their folders' places, as the real server does.

**Cost.** The key `log_place` in `identity`.
