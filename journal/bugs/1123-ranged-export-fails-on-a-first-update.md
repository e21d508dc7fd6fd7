# 1123. A piped export with a range fails on its table's first update

- **Found by.** The tester of the fixes to servers.
- **How it showed.** An add of 1 during the export ended it with "sums may have become floats", although there was no float. Release 0.4 succeeded.
- **Cause.** The fix of 903 took any first update for one that may have made floats.
- **Fix.** The export reads its floats first, and again at the end if there was an update. It fails only if they differ.
- **Test.** `TestAFirstUpdateThatMakesNoFloatFailsNoExport`.
- **Cost.** Beside ints, the floats of a range travel as rows and are hashed. A table that gets both its first update and other floats during one piped export still fails it.
