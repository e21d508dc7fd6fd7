# 299. Jobs that were moved in after a numbered load shared its numbers

- **Found by.** The tester of admitted remainders.
- **How it showed.** Twenty jobs had ten numbers, and `move` exited with 0.
- **Cause.** Each space counts from 0, and a move knew nothing of that.
- **Fix.** Before a move to another space, the client reads which numbers loads have given out in both (`session/numbers.go`, `_numbers.py`). It refuses if a load whose jobs it would move overlaps another there. Otherwise it records that load's numbers in the new space, so that later loads count on from them and later moves meet them, also once those jobs are done. Each record has a request ID that counts those before it, so of two moves at once, one looks again.
- **Not chosen.** Counting across all spaces would make a new space's numbers depend on other users' loads. Giving new numbers in a move would cut jobs off from their earlier results. Comparing the jobs themselves would scan both bags, and miss those that are done.
- **Tests.** `cli.TestNoMoveGivesTwoRowsOneNumber`, and `test_no_move_gives_two_rows_one_number` in Python.
- **Cost.** A move between spaces whose second field may be an int makes two scans first, so it also waits for the shards that hold those records. With numbered loads it makes two more, and a count for each load. There is a new kind of record in the loading area, which older releases ignore.
- **Limit.** A load looks for such records just before it stores its plan, and a move reads the plans just before it stores its record. If both fall within the same few milliseconds, neither sees the other. That was [bug 385](385-load-beside-a-move.md), and the scans were [bug 352](352-move-waited-for-the-records-of-loads.md).
