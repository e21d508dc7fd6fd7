# 421. A lone node of 0.2 that was killed did not start on this release

- **Found by.** The tester of the fixes of the catalog and the log.
- **How it showed.** After a kill under load and the loss of its mirror, the node refused its sound folder as damaged, in 2 of 14 tries.
- **Cause.** The fix of 379 refused every bad last batch that had no receipt, and 0.2 writes none.
- **Fix.** The node drops the batch, as 0.2 does. It first copies the bytes to a file beside the log, and logs an error that names it (`wal/dropped.go`). A disk without room for the copy does not stop the start.
- **Test.** `wal.TestTheOnlyCopySetsAsideABadLastBatchThatAnEarlierReleaseWrote`, which replaces the test of the refusal.
- **Cost.** [379](379-lone-node-of-02-drops-its-last-write.md) was open again, and its fix has since replaced this one: the node drops the batch only at an operator's word.
