# 1173. After a recovery, `load` says that lost rows are loaded

- **Found by.** The tester of the operator's tools.
- **How it showed.** The jobs' shard went back, and the plan's did not. A repeat exited with 0 beside no job.
- **Cause.** A plan that was done was trusted for good.
- **Fix.** The look-up of a space tells each shard's last recovery, and a plan records the highest. If the bag's shard has had a later one, the batches are sent again, and the shard ignores those whose names it knows. A keyed or wide bag is refused instead. There a batch's name and its rows can be on different shards, so sending it again could double them or leave them out.
- **Test.** `TestALoadWritesTheRowsThatARecoveryLost` and `TestALoadDoesNotVouchForAWideBagAfterARecovery`.
- **Cost.** After any recovery of a shard, the earlier files of keyed and wide bags are refused, even if they lost nothing. An interrupted `--again` of such a bag is completed with a warning. Two recoveries of different shards are ordered by the clocks of their commands.
