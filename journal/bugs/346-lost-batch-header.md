# 346. A last batch without its first sector lost its sound records past 16 KiB

**Found by** the second tester of folders and disks.

**How it showed.** After a power cut, one node had lost the first sector of its last batch, and another had a bad bit in another shard's entry. A confirmed tuple was gone, though its record was whole.

**Cause.** Without the batch's header, the fix of [309](309-last-batches-add-up.md) took the batch for 16 KiB long, since a search for any record can take quadratic time in a reused file.

**Fix.** The batch ends at the segment's last sound state record. Those have one size, so the whole segment is searched in linear time (`wal/remains.go`).

**Test.** `wal.TestALastBatchWithoutItsFirstSectorKeepsAllItsSoundRuns`.

**Cost.** A start scans the unused rest of the last segment, which it has already read. No new format.
