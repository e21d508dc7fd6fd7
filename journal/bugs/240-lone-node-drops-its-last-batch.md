# 240. A lone node dropped a damaged last batch

**Found by** the tester of the fixes of recovery and membership.

**How it showed.** With `--replicas 1` and one bad bit in the last write, the node dropped that write. With its mirror it then waited for `--accept-loss`, and after a reboot it served without the write.

**Cause.** A bad last batch was always taken for a torn write.

**Fix.** `wal/tail.go`. The only copy refuses to start, and leaves its log as it is, if the mirror shows that the batch was synced, or if it is one bit of an entry away from sound.
Without the mirror, one bad bit in its header or a state is corrected instead, because a tear can look like that and a power cut must not stop the node.

Those guesses erred both ways, and [receipts](../storage/receipts.md) have replaced them.

**Tests.** `wal.TestTheOnlyCopyOfALogNeverDropsItsLastBatchForOneBadBit`. `TestDamageIsNeverTakenForATornTail` exempted the last batch, and no longer does.

**Cost.** A start after a torn write may take a fraction of a second longer.
