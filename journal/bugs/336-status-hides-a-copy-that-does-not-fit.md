# 336. `status` showed a healthy cluster while a node had no room for a shard's copy

- **Found by** the second tester of the operator's tools.
- **How it showed.** A node with a small disk came back and tried one snapshot for ever. `status` showed it as up, with no advice in 19 of 20 looks.
- **Cause.** A failed copy is deleted, so the disk was nearly full only for an instant, and nothing else remembered the failure.
- **Fix.** A node remembers the groups whose last snapshot did not fit, until one is installed or none has been offered for a minute (`consensus/room.go`).
  `status` then shows it as `copying` with a full disk, and says what to do. `shardline_disk_full` stays at 1.
- **Tests.** `TestAReplicaWhoseCopyDoesNotFitIsReportedUntilItDoes` in `consensus`, and `TestStatusNamesANodeWithNoRoomForAShardsCopy` in `cluster`.
- **Cost.** One more optional field in a survey's answer.
