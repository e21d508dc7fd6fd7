# 379. A lone node that reboots from 0.2 drops a damaged last write

**Found by** a tester of the fixes of disks, as what [receipts](../storage/receipts.md) left.

**How it shows.** With one bad bit in the last write of release 0.2 and a reboot into this release, the node serves 4 of 5 confirmed tuples.

**Why no node can decide.** 0.2 keeps no receipt, and a reboot clears the mirror, so only the log's bytes remain. It writes a batch over a reused file, and a crash may leave any of its sectors with their old content.
Take a confirmed batch that is damaged later. The same bytes result if the damaged sectors are what the file held before, and the crash came before they were written. The first disk must be refused and the second must start, and they are equal.

| Tried | Outcome |
|---|---|
| Correct a single bit | A torn record of 16 KiB is one bit from a valid checksum once in 30,000 times, and would be served wrong. |
| Guess by the look of the batch | It erred both ways, in 278 and 289. |

**Fix.** Only the operator knows whether the node crashed. So the node refuses to start before it opens its store, and its message gives both readings and the flag `--drop-last-write SEGMENT-OFFSET` (`wal/dropped.go`).
The flag names one batch, so it does no harm if it stays in a service file. The dropped bytes are kept in `data/log/dropped-SEGMENT-OFFSET`. The same holds with a damaged receipt.

**Cost.** A refusal was tried before and undone, because it also stopped 2 of 14 nodes that were merely killed under load ([421](421-crash-of-02-blocks-the-upgrade.md)). Those now need the flag once.
That is better than a silent loss, and an upgrade from 0.2 stops the node anyway.

**Test.** `wal.TestTheOnlyCopyDropsAnEarlierReleasesBadLastBatchOnlyAtAnOperatorsWord`.
