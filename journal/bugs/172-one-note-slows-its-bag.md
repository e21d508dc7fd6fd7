# 172. After a restart, one job that had failed made its bag 20 times slower

- **Found by** the tester of a shard's state.
- **How it showed.** Exporting and cancelling 8 million jobs took 8.7 and 11.3 s, and small requests waited up to a second throughout.
- **Cause.** A replica knows where only the notes are that it has written itself. While a bucket had any other, it looked in the store once for each tuple of every page or take, outside the budget.
- **Fix.** The notes of a span are read with one scan of their keys. A search, which asks for one match at a time, gets ever longer stretches of up to 1,024 numbers.
  Rebuilding the index at the start would not have helped parked jobs, or shards with over 65,536 notes.
- **Tests.** `TestAfterARestartOneNoteCostsNoLookUpForEachTuple` and `TestNotesStayWithTheirJobsWhereverTheyAreKept` in `machine`. The case now takes 1.2 and 0.6 s.
- **Cost.** None in formats.
