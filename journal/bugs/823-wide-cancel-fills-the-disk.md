# 823. Cancelling a wide bag took a nearly full disk to 0 bytes

Three disks of 1,200 MiB held 97 million results in a wide bag, which had been searched by two later fields. During a `cancel`, free space fell from 350 MiB to 0 for eight seconds, and checkpoints failed. Nothing was lost, and the nodes recovered by themselves.

Both causes were rules that are right for one bag, applied to 64 parts at once.

| Cause | Fix | Least free, and the `cancel`'s time, in single runs |
|---|---|---|
| | None | 0 MiB, 37 s |
| As soon as there was room, every part's indexes queued a write, and none looked again. | Each write measures the room at its turn. | 62 MiB, 24 s |
| A sweep kept every file that it replaced until it had done all its ranges. | On a short disk it frees them after each shard. | 81 MiB, 18 s, with one dip in place of many |

The tests are `TestAnIndexIsNotWrittenIfItsRoomHasGoneByItsTurn` and `TestTheSweepOfAWideBagFreesEachPartAsItGoes`. The first version of the second passed without its fix, because it took too few tuples to cause a sweep.

**Left.** One early compaction still wants more room than it may have, so the store stops it, warns of "no space left on device", and tries again. Meanwhile new tuples are refused for about two seconds. That happened in all three runs with both fixes, and not in one run of release 0.3, whose bag was narrow. Probably one table of small changes spans many parts. That was not traced.
