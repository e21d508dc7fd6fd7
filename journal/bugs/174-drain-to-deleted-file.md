# 174. A drain went on taking after its file was deleted

- **Found by.** A tester who followed others' leads, by reading.
- **How it showed.** The drain wrote to a file that had no name, and exited with 0.
- **Cause.** It held the file open, and never looked at the name again.
- **Fix.** Each save checks that the name still leads to the open file, and that the file has not shrunk. Otherwise the drain stops before it acknowledges anything more. A deleted file's rows are first copied out of the open descriptor.
- **Test.** `exporter.TestADrainStopsWhenItsFileIsGone`.
