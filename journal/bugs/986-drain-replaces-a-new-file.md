# 986. A Parquet drain replaces a file that has appeared

- **Found by.** The tester of the others' leads.
- **How it showed.** Another drain's result was moved to the free name, and was overwritten.
- **Cause.** The name was checked only at the start.
- **Fix.** The file gets its name by a hard link, which replaces nothing. Where that fails, it is renamed only if the name is free or holds a file with the drain's own ID. A rerun also converts again if its file has gone before the spool was removed.
- **Test.** `drainKeepsAFileThatAppears`.
- **Cost.** A drain of 0.4 that was killed just after its rename finds its own file foreign, and asks for it to be moved.
