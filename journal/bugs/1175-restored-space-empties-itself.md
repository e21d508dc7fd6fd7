# 1175. A restored space empties itself

- **Found by.** A tester of the operator's tools.
- **How it showed.** A backup caught a `space empty`. The restored cluster confirmed outs, and deleted them two seconds later.
- **Cause.** The backup had the drop's note, which `resumeDrops` found only after clients had been let in.
- **Fix.** `RetireNotedSpaces` gives the space its next ID in the first catalog of a restore, and of a recovery, whose catalog may also go back into a drop. The note stays for the old ID, so the shards drop that later.
- **Test.** `TestAnEmptyThatABackupCaughtDeletesNothingWrittenAfterTheRestore`.
