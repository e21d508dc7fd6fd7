# 278. A torn write could keep a lone node from starting

**Found by** the tester of the later fixes of logs and scripts.

**How it showed.** One page of the last write kept what a reused log file had held, which differed by one bit. The node exited with "the log is damaged".

**Cause.** The fix of 240 took a batch that was one bit from sound for a damaged one.

**Fix.** A bad last batch that the [receipt](../storage/receipts.md) does not cover is dropped, whatever it looks like.

**Tests.** `wal.TestTheOnlyCopyOfALogDropsATornWriteThatIsOneBitFromSound` and `TestAReceiptCoversWhatWasReportedAndNoMoreAtAnyPowerCut`.
The first case made its tear by putting back one page after the write had been confirmed. That is now damage, as in [289](289-large-last-write.md), and is refused.
It passes if it also puts back the receipt, which a power cut before the sync would have left unwritten.

**Cost.** As for 289.
