# 364. One full disk of three stopped every delay, and so every retry of a failed job

- **Found by** the tester of the fixes of full disks.
- **How it showed.** Another program filled one node's disk. `work --until-done` did 29 of 30 jobs, and waited for the one that had failed once. Killing the full node cured it, and 0.2 ended in 0.4 s.
- **Cause.** Since [records and ballast](../storage/records-and-ballast.md), a leader logged no `Promote` while any live voter was in the last 32 MiB of its disk. A loop fails a job with a delay.
- **Fix.** Due tuples, and the starts of timers, wait only if the voters that are up and have room are no majority (`Cluster.MajorityOutOfRoom`). That holds also if the leader is the full one.
  Growth is still refused by the fullest disk. An allowance of some MiB for `Promote`s was rejected on paper, since it only puts off the same hang.
- **Tests.** `TestAShardLacksRoomOnlyIfNoMajorityHasAny` in `cluster`, and `TestDueTuplesDoNotWaitForAFullMinority` in `leader`.
- **Cost.** If more falls due than a full replica can save, that replica lags until its disk has room, and the shard has no spare replica meanwhile. No format changes.
