# 167. `set` passed the disk's reserve, and the cluster then stopped

- **Found by** a tester who followed a reviewer's lead.
- **How it showed.** After `out` had got `disk_full`, over 4,000 `set`s of new tuples were accepted. All disks fell to 2 MiB, and takes and `space empty` timed out.
- **Cause.** Each kind of command had its own check for room, and updates had none.
- **Fix.** Every command now passes one check as it is logged (`leader/room.go`). It refuses an update that would store a new tuple, or one that is larger by more than a number's 8 bytes.
  Counters and other updates go on. A refused `out` or update is logged without its tuples, so that retries do not fill the log.
- **Tests.** `TestAFullDiskRefusesOnlyTheUpdatesThatGrow` and `TestARefusedOutIsLoggedWithoutItsTuples` in `leader`.
- **Cost.** On a full disk, the leader looks an update's match up twice. No format changes.
