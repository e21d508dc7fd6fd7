# 3383. 600 retried jobs make a whole bag's cancel 20 to 40 times slower

- **Found by.** The tester of the fixes to the servers.
- **How it showed.** A cancel of 4 million jobs took 8 s, against 0.3 s.
- **Cause.** The fix of [3163](3163-cancel-of-small-saves-stalls.md) assumed that all of a bucket's notes lie in every batch.
- **Fix.** A pick asks the index of notes which of its tuples have one, and is charged only for those (`machine/note_load.go`).
- **Test.** `leader.TestOnlyTheBatchesThatHaveNotesAreSmall`.
- **The rest.** The index lacks the notes from before a restart, those that a run of members shares, and any past 65,536. While a bucket had such notes, its batches were as small as before. Now a move, cancel or requeue then reads the notes as it walks, a thousand at a time, and is charged for each as what it is. After a restart, a move of two million jobs with 600 retried ones took 0.8 s, against 5.9 s before and 0.7 s without such jobs. `leader.TestAStepsBatchesAreSmallOnlyWhereTheNotesAreAfterARestartToo` shows it.
- **Cost.** The leader of such a bag reads its notes twice. A plain take of many tuples still goes by the bucket's counts.
