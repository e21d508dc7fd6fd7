# 1019. With two disks, the reserve is measured on the wrong one

- **Found by.** A tester of replication.
- **How it showed.** Writes went on until 3 to 13 MiB were left of a reserve of 100.
- **Cause.** The node measured its outer folder, and counted snapshots on the log's disk as room for the store.
- **Fix.** It measures `data`, and `data/log` if that is on its own disk. Kept snapshots count for the log's disk, and the disk that is nearer to its reserve decides. The log's segments are sized by their own disk too.
- **Test.** `TestEachOfANodesDisksHasAReserve`. Only the tester's case covers the snapshots.
