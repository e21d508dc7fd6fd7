# A full disk refuses growth, and nothing else

The store frees room by writing first: a checkpoint, and then a compaction. So even a `cancel` could take a disk from its reserve to 0 bytes, where nothing more could be applied.

## The rules

- **Growth is refused by the leader, before it is logged.** Replicas have different disks, so the state machine never decides it.
- **What is only stored again waits, on each replica,** for the checkpoint and the sweep that free its old copy. It waits only below half the reserve, and only once an eighth of the free space is owed.
  A sweep that fails, or 5 s of waiting, cancels the debt, since the wait holds up every shard of the node.
- **The last 32 MiB are for what needs no copy:** masks, deletions, and tables that are cut out whole.

## What was rejected

These were weighed on paper, but for the first, which a reviewer tried.

| Option | Why not |
|---|---|
| Pacing only on the leader | A follower still fell to 0 bytes. |
| Cutting out the ranges that a checkpoint has deleted | It is forgotten at a restart, and unsafe for keys that are used again. A cut through a shared table also keeps its whole file. Finding dead tables by a read has none of these faults, except at their edges. |
| Only masks below the reserve | Masks free nothing, so writes would never resume. While room is short, a block is now written again sooner: when an eighth has gone, and not half. |
| The snapshot's size in its offer | Older leaders send none, and the size on disk depends on Pebble's timing. |
| A ballast file at all times | Every node of every test would write it. |

## Wrong guesses

Letting every compaction use all but 16 MiB looked like pure gain. But one of named takes' records then took a disk from 230 MiB to 15 for a moment, and takes were refused in one run of two.
Compactions now leave a third of the room of the last seconds, up to a quarter of the reserve. Changes also wait for up to 2 s before the last 32 MiB count as lasting.

Asking Pebble to compact a range in pieces did not make them small. One checkpoint's deletions from all over a bag shared a table, whose compaction needed room for the whole bag, and delays
that fell due still took a disk to 0 bytes. While room is short, a table is now cut once it spans 8 MiB of the store. No table is larger than a sixteenth of the reserve.

## Checks

On three disks of 800 MiB, a `cancel` of a scattered 60% now ends with 185 to 362 MiB free, where it left 32 to 65. Delays that fall due leave 241 MiB, where they left none.
Three nodes whose disks another program had filled to 0 bytes started again with 7 MiB, and 741,440 tuples of 1 KB were then drained from them in 18 s.

## What remains

- A named take that nobody acknowledges keeps its tuples for good. [Records and ballast](records-and-ballast.md) has what followed from that.
- Each failed try still adds a note of up to about 200 bytes to a full disk, and a refused `finish` is logged with its results.
- Removing less than an eighth of each block frees nothing.
