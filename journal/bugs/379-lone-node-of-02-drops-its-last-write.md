# 379. A lone node that rebooted from 0.2 dropped a damaged last write

**Found by** a tester of the fixes of disks, as what [receipts](../receipts.md) left.

**How it showed.** With one bad bit in the last write of release 0.2 and a reboot into this release, the node served 4 of 5 confirmed tuples.

**Cause.** A bad last batch that no receipt covered was taken for a torn write, although 0.2 keeps no receipt.

**Fix.** A receipt now speaks only for the segment that it names. If neither it nor the mirror knows that segment's end, the node refuses to start, changes nothing, and prints the command that gives the write up.
That also covers a downgrade to 0.2 and back, and a damaged receipt. A log that has just become the only copy writes a receipt before its next batch, so this release's own tears still start by themselves.
To correct a single bit instead was rejected: a torn record of 16 KiB is one bit from a valid checksum once in 30,000 times, and would be served wrong.

A batch of 0.2 of which not one record or header is left cannot be noticed by any program, since the disk then equals one that never had it.

**Tests.** `wal.TestTheOnlyCopyDoesNotGuessAtALastBatchThatAnEarlierReleaseWrote` and `TestTheFirstBatchOfANewOnlyCopyMayBeTorn`.

**Cost.** If a power cut tears a write of 0.2 and the next start is the upgrade, that start needs the one command.
