# 1150. A file that is rewritten in place is cut at its old size

- **Found by.** A reading of the fix of bug 965.
- **How it showed.** A file that was overwritten between its listing and its first pass gave only as many bytes as the old one had.
- **Cause.** That fix compared only inodes.
- **Fix.** Before its first pass, a file whose start has changed or that has shrunk fails the load. Any other is read to its present end.
- **Test.** `TestAFileThatWasRewrittenInPlaceIsNotCutAtItsOldSize`.
