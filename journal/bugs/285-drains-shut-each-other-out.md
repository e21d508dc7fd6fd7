# 285. In a disk's last 32 MiB, drains shut each other out

- **Found by** the tester of the fixes of full disks.
- **How it showed.** With 25 MiB free, 7 or 8 of 8 drains ended with `disk_full`, and sometimes each then failed alone too.
- **Cause.** A node admitted 4 MiB of named takes that were not acknowledged. A drain acknowledges in order, so later takes that had won held that room while the earlier one, which they waited for, was refused.
- **Fix.** Past that bound, the leader still admits each drain's first take that is not acknowledged. It knows a drain by its names, so drains of earlier releases gain too.
  A take that wins nothing, or whose leader is replaced, no longer counts.
- **Test.** `TestEveryDrainGoesOnInTheLastOfADisk` in `leader`.
- **Cost.** Each drain may hold one more batch in the last 32 MiB. No format changes.
