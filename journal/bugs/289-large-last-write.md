# 289. After a reboot, a lone node dropped a damaged last write

**Found by** the tester of admitted remainders.

**How it showed.** With `--replicas 1`, one bad bit in a last write of 20 KB and a reboot, the node served 4 of 5 confirmed tuples.

**Cause.** Without the mirror, the node guessed whether the batch was torn or damaged. It called it damaged only for one bad bit in an entry of up to 16 KiB.

**Fix.** The guess is gone. The only copy syncs a [receipt](../storage/receipts.md) before it confirms a batch, and never drops what that covers.

**Tests.** `wal/receipt_test.go`, and `cluster.TestALoneNodeRefusesItsDamagedLastWriteAfterAPowerCut`.

**Cost.** A second sync for each batch with `--replicas 1`, and the file `data/log/receipt`.
