# 365. On a disk of 100 MiB, an empty node refused every `out`

- **Found by** the tester of the fixes of full disks.
- **How it showed.** After 87 MB had passed through a queue of 300 KB, every `out` got `disk_full` with no tuple stored, until a restart. 0.2 did so at 80 MiB.
- **Cause.** The log's segment and its last spare grew to 32 MiB each whatever the disk's size. With 16 MiB of ballast, less than the reserve was free, and nothing was left to free.
- **Fix.** A segment is at most an eighth of the reserve, which changes nothing from 1 GiB on. Larger files of an earlier run are deleted and not used again.
  While the disk is short of room, all spares but one are given back at once, and not after 30 quiet seconds.
- **Tests.** `TestTheLogsFilesAreASmallPartOfASmallDisk` and `TestAFillingDiskGetsTheLogsSparesBack` in `cluster`, and `TestFilesOfARunWithLargerSegmentsAreNotKeptAsSpares` in `wal`.
- **Cost.** A node that is short of room fills more new log files with zeros. No format changes.
