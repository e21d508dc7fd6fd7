# One log for all of a node's groups

**Problem.** A node has 64 to 4,096 Raft groups. It must sync once for all of them, carry 200 MB/s, keep a lone
operation fast, and stay small when 1,000 nearly idle nodes share a machine.

**Design.** Batches go to reused, pre-written segment files, with one write in flight (`internal/core/wal`).

- Only one batch is ever unsynced, and batches start on sector boundaries. A bad batch with a good one behind it is therefore
  damage. Damage to the very last batch looks like a torn write; only the mirror tells them apart, and vouching covers both.
- Segments start at 64 KiB and double when one fills within ten seconds.
- Every start opens a new segment, whose header says where the old one ended. A torn tail is never overwritten.
- A failed write is repeated whole, for ever. A full disk then needs no special case, and nothing depends on what a failed sync
  left in the page cache.
- Raft reads its storage synchronously, which would put disk reads on the loop. But it looks only at the length of an entry's data,
  so entries that are not in memory are given to it with placeholder data, and fetched off the loop when they are sent or applied.
  Returning no entries until a read ends was rejected on reading the library: its scan for membership changes panics on that.
- Entries that never commit would pin every later segment, so they are copied forward.

**Measured** with `BenchmarkCommit`: three Hosts in one process, on one virtual disk, 3,000 commits per run, variants alternated.
The 32-core machine had a load average near 100 from other work, so the times are noisy and high. The variants were one-line edits
and were not committed.

| Variant | Lone 64-byte commit, µs | Allocations per lone commit | 128 KiB entries, 16 outstanding, MB/s per node |
|---|---|---|---|
| As built | 634, 782, 919 | 211 | 290, 303, 251 |
| No pre-written segments | 834, 946, 941 | 212 | 310, 242, 271 |
| Appends that only carry a commit index are sent at once | 599, 830, 746 | 233 | 278, 310, 234 |

Pre-writing won all three lone rounds and made no difference to bulk. Holding back commit-only appends until the next append or tick
saves about a tenth of the allocations, and showed no gain in time; it stays because it saves messages, which this benchmark's
channels make free. With 4,096 groups and one 64-byte proposal outstanding in each, a commit took 32 to 38 µs of wall time.

**Not done.** Raft deep-copies each proposal, which is one copy more than needed. After a restart, a node drops the log that it was
keeping for a lagging member, so if it then leads, that member needs a snapshot.

**With real processes** (one run, load average near 50): a node that had missed 825 MB of log caught up from the others' disks within 4 s, with no
snapshot. A wiped node was rebuilt from 760 MB of snapshots in about 3 s. That run also showed 320 MB of log files left on an idle node, so a quiet
log now keeps one spare.

## A copy that was read too soon

One of 600 seeds of `TestADeadNodesShardsServeAfterAStormDuringTheirRebuild` stopped a node with "read the log: file does not exist". A leader without a majority had copied its uncommitted entries forward, to free old segments.
An earlier write then ended, and marked them as durable, because it knew entries only by term and index. They left the cache, and a follower's return read them from a segment that was not written yet. Within an existing
segment the same read would have looked like damage. A write now vouches for an entry only if that is still in the same place.
