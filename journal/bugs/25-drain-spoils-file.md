# 25. A drain spoiled the file that it added to

- **Found by.** A trial as a chemist would use it.
- **How it showed.** Rows were joined to a last line that had no line end, and CSV was added to a Parquet file.
- **Cause.** The drain never looked at what the file held.
- **Fix.** `Layout.Joint` refuses a file of another kind before the first take, and supplies a missing line end. A gzipped file is unpacked to its end for that, which costs a pass over it at each new drain.
- **Test.** `cli.TestDrainsKeepWhatTheyTake/existing_files`.
