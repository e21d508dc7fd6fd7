# 104. A resumed drain cut off rows that were not its own

- **Found by.** A tester who followed others' leads.
- **How it showed.** A second drain reached the file through a link. The first, run again, deleted its 1,000 rows.
- **Cause.** The state was named after the path as typed, and resuming truncated the file unseen.
- **Fix.** Links are followed before the state is named. A resumed drain compares what it writes with what is there, and passes over equal bytes. Anything else is copied to a file of its own before it is cut, and the exit code is 4. Gzip members are now cut alike on any number of cores, so that they compare equal. A hash of the last 4 KiB tells a replaced file. `TestFiles/drain_replays_old_answers` relied on the truncation, and now empties the file itself.
- **Test.** `cli.TestDrainsKeepWhatTheyTake/links`, `/rows_of_others` and `/replaced_file`; `exporter.TestAReplayCutsOnlyItsOwnBytes`.
