# 309. Bad bits in two last batches lost the writes of all their shards

**Found by** the second tester of the operator's tools.

**How it showed.** Two nodes confirmed one write to three shards, and lost power. Each had one bad bit in that batch, in different shards. All three tuples were gone, with no warning.

**Cause.** Without the mirror, a bad last batch passed for a torn write and was dropped whole.

**Fix.** It is still dropped, but each group's sound records are written again as the start of the new segment (`wal/remains.go`, `consensus/remains.go`). That is harmless after a real tear.
A group that the damage hit is only behind, and its peers vouch for it. Behind wider damage, a group's entries are kept if they provably continue its log.
To give such a group up as lost was rejected, since two tears in one power cut would then stop a shard. So were [receipts](../storage/receipts.md) on every node, which would add a sync to every commit.
If every copy of one entry is damaged in a last batch, that still looks like a tear. A lost batch header left [346](346-lost-batch-header.md).

**Test.** `consensus.TestDamageInTwoLastBatchesCountsForEachGroupAfterAPowerCut`.

**Cost.** A start may write one batch again. No new format.
