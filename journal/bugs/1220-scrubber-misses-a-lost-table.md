# 1220. The scrubber misses a table that has gone

- **Found by.** A reading of the store against Pebble's source.
- **How it showed.** In a unit test, a store stayed sound after a pass over a table whose file had been deleted.
- **Cause.** Every missing file was taken for one that a compaction had replaced. An error in listing the tables was also ignored, which would leave nothing to check. That error was not reproduced.
- **Fix.** A missing file is damage if Pebble still lists its table. So is an error in listing them, whether the scrubber or a purge meets it.
- **Test.** `TestATableThatHasGoneWhileInUseIsDamage`, which covers only the missing file.
