# 420. A restart cut the kept log to four times `--log-size`

- **Found by.** The tester of the fixes of the catalog and the log.
- **How it showed.** With one node down, a restart of the others cut their logs from 40 MiB to 14. When they then lost their stores, 2 of 32 bags were served.
- **Cause.** The log's bound is the store's size, which counted as zero until the first measurement had returned. No snapshot replaced the log, since what remained was under half of the bound.
- **Fix.** A start measures the store before anything is released. And a snapshot is due at once when a member is known to lag behind both the log and the kept snapshot, as on a replica that was itself made from a snapshot.
- **Tests.** `consensus.TestARestartKeepsALogAsLongAsTheStore` and `TestAReplicaFromASnapshotKeepsOneForTheMemberThatLags`.
- **Cost.** A replica that is made or repaired while another member is down writes its shard a second time, within the same share of the disk.
