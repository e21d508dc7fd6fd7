# 312. On a disk that was filled at one stroke, backups failed, nothing was freed, and a node could not start

- **Found by** the second tester of the operator's tools.
- **How it showed.** With 0 bytes free, `backup` exited with 3, `space empty` of 60 MB left 0 bytes, and a restarted node could not write its manifest.
- **Cause.** The ballast was written only once room was short, and only a start used it. A backup and the freeing of room both need a checkpoint.
- **Fix.** A store always holds a ballast (`store/ballast.go`): 8 MiB for its next start, and 8 MiB plus its unsaved changes, which it gives back when the disk has no other room for a checkpoint.
  See [records and ballast](../storage/records-and-ballast.md).
- **Tests.** `ballast_test.go` in `store`. It replaces `TestAShortDiskKeepsRoomForTheNextStart`, which asserted that a disk with room has no ballast.
- **Cost.** An idle node takes 16 MiB more of its disk, and a busy one also the size of its next checkpoint. The blocks are allocated and not written, except on file systems that cannot do that.
