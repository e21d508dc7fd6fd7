# 225. An edited file whose last line had no end doubled its last row

- **Found by.** The tester of the fixes to files.
- **How it showed.** Two rows were put in before the last one. The load exited with 0, and that row became a second job.
- **Cause.** Any row in the place of an unended one counted as its completion. Also, a grown file was compared only by its values, which change if new rows show another decimal mark.
- **Fix.** The plan keeps the file's size, a hash of its last 64 KiB and that of the row. A completion leaves those bytes in place, and the old row is nowhere in the file. That evidence also holds under a new name. Under one name, shared text counts as well as shared values. Given types are compared only once the columns are lined up, which bug 187's fix did not do.
- **Test.** `loader.TestEachRowOfALibraryBecomesOneJob`, which now leaves out line ends, inserts rows and cuts them. `TestLoads/other_reading` and `/types`.
- **Cost.** A file that is both completed and saved in another way before its next load is refused as edited.
