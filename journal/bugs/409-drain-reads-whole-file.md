# 409. Each drain read the whole file that it added to

- **Found by.** The tester of clients and connectors.
- **How it showed.** Adding one row to 50 million took 7 s, and a signal had to wait for that.
- **Cause.** The fixes of bugs 228 and 273 parsed every row.
- **Fix.** A file's start shows its kind, and its end whether a row can follow. So a file above 16 MiB is accepted if 8 MiB at each end pass the same checks (`tabular/continue_ends.go`). The end of a gzipped file is its last member. If the ends do not pass, or cannot be found, all of the file is read, so refusals are as exact as before. Reading stops at a signal.
  A mark on the checked file was rejected: network disks often have no extended attributes, and a second file would stay behind for good.
- **Test.** `tabular.TestOnlyTheEndsOfASoundLargeFileAreRead`.
- **Cost.** A broken row or a foreign byte in the middle of a large file goes unnoticed until `load` reads it. A large file that another program gzipped is read whole by the first drain.
