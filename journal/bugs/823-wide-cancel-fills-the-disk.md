# 823. Cancelling a wide bag took a nearly full disk to 0 bytes

Three disks of 1,200 MiB held 97 million results in a wide bag, which had been searched by two later fields. During a `cancel`, free space fell from 350 MiB to 0 for eight seconds, and checkpoints failed. Nothing was lost, and the nodes recovered by themselves.

Both causes were rules that are right for one bag, applied to 64 parts at once.

| Cause | Fix | Least free, and the `cancel`'s time, in single runs |
|---|---|---|
| | None | 0 MiB, 37 s |
| As soon as there was room, every part's indexes queued a write, and none looked again. | Each write measures the room at its turn. | 62 MiB, 24 s |
| A sweep kept every file that it replaced until it had done all its ranges. | On a short disk it frees them after each shard. | 81 MiB, 18 s, with one dip in place of many |

The tests are `TestAnIndexIsNotWrittenIfItsRoomHasGoneByItsTurn` and `TestTheSweepOfAWideBagFreesEachPartAsItGoes`. The first version of the second passed without its fix, because it took too few tuples to cause a sweep.

## The third cause

- **Found by.** The tester who reran the earlier cases on release 0.4.
- **How it showed.** A compaction still wanted more room than it may have. Free space fell from 332 to 63 MiB, the store warned of "no space left on device", and new tuples were refused for 2.6 s.
- **Cause.** Only a checkpoint's tables were kept narrow. Pebble merged them again, and lets a table lie over ten of 16 MiB. A trace showed tables of 4 to 45 KB that each had about 160 MiB rewritten, and two compactions could run at once.
- **Fix.** With less than 1 GiB free, the keys are divided into strips of a sixteenth of the reserve (`store/strips.go`). The tables of checkpoints and of compactions both end with their strips. A short disk runs one compaction at a time.
- **Not chosen.** Ending tables with their shards does nothing for a narrow bag, and makes a thousand tiny files of one small checkpoint. Bounding only sweeps leaves Pebble's own compactions.
- **Cost.** Each write to such a disk lists the store's tables.
- **Test.** `TestNoTableOfAFillingDiskLiesOverAllPartsOfAWideBag` and `TestCompactionsOnAShortDiskRunAloneAndEndTablesWithTheirStrips`.

These are single traced runs on three cores of a busy machine. There the run without the fix did not reach the store's guard, but took longer than the 170 s that the case allows.

| | Largest compaction | Least free during the `cancel` | The `cancel`'s time |
|---|--:|--:|--:|
| Without strips | 163 MiB | 162 MiB | 238 s |
| With strips | about 40 MiB | 255 MiB | 131 s |
