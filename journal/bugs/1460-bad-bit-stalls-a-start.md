# 1460. One bad bit keeps a starting node silent for up to a minute

- **Found by.** The tester of the fixes to nodes.
- **How it showed.** Not even `/healthz` answered for 34 to 56 s.
- **Cause.** Pebble searches a damaged block for its bad bit at every read, and each loader of a shard read that block again.
- **Fix.** A store that has failed scans no more records. The case's node is now silent for 6 s.
- **Test.** `TestADamagedStoreReadsNoMoreRecords`.
