# 119. `export` left out results whose name was all digits, in silence

- **Found by.** A tester who followed others' leads.
- **How it showed.** `--top 1` named the wrong winner, with no note.
- **Cause.** Other types were looked for only where the pattern had a number.
- **Fix.** Every typed wildcard after the first field is probed for all five types, and what is left out is named. That is five probes for each such field, where it was three for each number.
- **Test.** `cli.TestDrainsKeepWhatTheyTake/other_types`.
