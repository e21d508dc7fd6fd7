# 1018. If `data` is on another disk, one bad bit ends the node

- **Found by.** A tester of replication.
- **How it showed.** Every start failed with "invalid cross-device link".
- **Cause.** Damaged data was renamed to a place beside `data`. A node that started afresh renamed the link itself, and went on on the wrong disk.
- **Fix.** If `data` is on a disk of its own, things are set aside within it, and it is never renamed.
- **Test.** `TestANodeRepairsDataThatIsOnADiskOfItsOwn`.
