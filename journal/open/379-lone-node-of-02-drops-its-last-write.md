# 379. A lone node that reboots from 0.2 drops a damaged last write

**Found by** a tester of the fixes of disks, as what [receipts](../receipts.md) left.

**How it shows.** With one bad bit in the last write of release 0.2 and a reboot into this release, the node serves 4 of 5 confirmed tuples.

**Why no fix is possible.** 0.2 keeps no receipt, and a reboot clears the mirror, so only the log's bytes remain. It writes a batch over a reused file, and a crash may leave any of its sectors with their old content.
Take a confirmed batch that is damaged later. The same bytes result if the damaged sectors are what the file held before, and the crash came before they were written. The first disk must be refused and the second must start, and they are equal.

| Tried | Outcome |
|---|---|
| Refuse to start, and name the command that gives the write up | Undone. It refused 2 of 14 nodes that were merely killed under load ([421](../bugs/421-crash-of-02-blocks-the-upgrade.md)). |
| Correct a single bit | A torn record of 16 KiB is one bit from a valid checksum once in 30,000 times, and would be served wrong. |
| Guess by the look of the batch | It erred both ways, in 278 and 289. |

**What is narrowed.** The node drops the batch as 0.2 would, but logs an error and keeps the bytes in `data/log/dropped-SEGMENT-OFFSET`. The same holds after a downgrade to 0.2 and back, and with a damaged receipt.
Once this release has started on the folder, its receipt tells the two apart.

**Case.** `bugs/cases/379_lone_node_of_02_drops_its_last_write.py`.
