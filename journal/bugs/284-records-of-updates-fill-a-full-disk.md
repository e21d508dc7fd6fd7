# 284. Updates with request IDs passed the disk's reserve, and the cluster stopped

- **Found by** the tester of the fixes of full disks.
- **How it showed.** After `disk_full`, 675 same-size `set`s of one tuple of 200 KB, each with an ID, took three disks to 0 bytes. Takes and `space empty` then failed.
- **Cause.** The leader compared only the old and the new tuple. A named update's record keeps the resulting tuple for good.
- **Fix.** Records count as growth (`leader/record_room.go`). Below the reserve a node admits 4 MiB of named updates' records, and in the last 32 MiB none. The same count now has the records of named takes that find nothing,
  and of an open take's attempts. An unnamed update's large answer is acknowledged like a take's, so that short-lived clients leave no copy each. See [records and ballast](../storage/records-and-ballast.md).
- **Tests.** `TestTheRecordsOfUpdatesCountAsGrowth` and `TestNamedTakesThatFindNothingDoNotFillTheLastOfADisk` in `leader`.
- **Cost.** On a full disk, updates with IDs get `disk_full` after the first 4 MiB. From version 3, a logged `Advance` may be refused.
