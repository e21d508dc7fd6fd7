# Cheap checkpoints

**Problem.** A checkpoint held the loop for 7 to 11 ms at the main number's load, and overlapped 73% of the slowest hundredth of takes.
`Save` encoded each of 6,000 request slots and 6,000 claims, and put each in the store under its own key. A finish with messages
for five shards also stored its job five times.

Figures are from a 32-vCPU VM with a load average of 30 to 50. `BenchmarkCheckpoint` replaces all 6,000 slots and claims between checkpoints.

| Option | Loop | Background | Outcome |
|---|--:|--:|---|
| A key for each, encoded on the loop | 7 to 11 ms | | The release; timed on real nodes, not by this benchmark |
| One value for everything, encoded on the loop | 12 ms in batches | | The prototype. It rewrites idle records, and still copies every tuple on the loop |
| A key for each, encoded off the loop | 0.4 ms | 37 ms | Kept for cluster version 1, since the release can read it |
| **Packs of changes, encoded off the loop** | 0.5 ms | 6 ms | Chosen |
| Fixed pages, by a hash of the key | | | Not built: one change rewrites a page, and 6,000 changes rewrite all of them |

The surprise was that the layout does nothing for the loop. All of that gain comes from collecting pointers and encoding later, which
needs only that a saved record never changes. A slot's first request after a checkpoint allocates a new record for that reason.
The packs save the background five sixths of its work, and leave Pebble no tombstone for each finished claim.

Packs are rewritten whole once half of their weight is obsolete, as Redis does with its append-only file. Under load that is every
checkpoint, and an idle million claims are never written twice. Weight counts bytes and not records, so that a few large claims that
end free their disk.

On real nodes with 6,000 workers and reads in the claim, the whole capture took 0.5 to 1.4 ms, and ending the checkpoint 1.6 to 1.9 ms.
Nothing else in the store held the loop for 2 ms, and no take read the disk on it. With twice the log between them, there are also half as many.
The effect on the p99 could not be seen on that machine.

**Still weak.** In batches on 64 shards a capture takes 6 ms, about once a second: half to walk the claims, and half to list 5,000 blocks.
