# 79. The product used up the disk's reserve, and the shard stopped

- **Found by** a stress test.
- **How it showed.** After `disk_full`, a scattered `cancel`, delays that fell due, a move or jobs that failed with long errors took the disks to 0 bytes. Takes then failed, and once a node could not start.
- **Cause.** All four write before anything is freed, and nothing made them wait. Blocks that were written again were never swept, and compactions failed below a quarter of the reserve.
- **Fix.** Leaders refuse moves and cut errors short on a full disk. Each replica makes all other changes wait for the checkpoints and sweeps that free their room. In the last 32 MiB nothing is copied,
  and a ballast file keeps 8 MiB for a start. A failed checkpoint no longer turns masks into whole blocks. See [a full disk](../storage/a-full-disk.md).
  Named takes used to be refused in the last 32 MiB, and with them plain `in` and `export --drain`. A node now admits 4 MiB of them until they are acknowledged, and a refused drain acknowledges what it has and asks again.
- **Tests.** `full_test.go` in `store`, `room_test.go` in `leader`, and `TestADrainGoesOnInTheLastOfADisk` in `exporter`. Three tests changed with the rules: compactions may go down to 16 MiB,
  a move within a space is refused, and the first named takes in the last 32 MiB are not.
- **Cost.** Below half the reserve, all of a node's shards may pause for a sweep, for up to 5 s at a time. Errors of jobs that are parked on a full disk keep 64 bytes. No format changes.
