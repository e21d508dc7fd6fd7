# 242. Two stores are lost while the third lags, and no snapshot was kept for it

One node of three is away while the others confirm more than their logs keep. Then both their stores are destroyed. The logs are sound, but do not reach back to the third store.
[Kept snapshots](../damage.md#a-sound-store-behind-the-kept-log) bridge that gap if there is room and time for them. Otherwise the shard stops, with no wrong answer, until `shardline recover` gives up what the third store lacks.

**What to avoid.** Bring a node back, or replace it, before the tuples stored since it left take an eighth of the others' free disk, and at once if those are half full.

## Why no fix exists

Take disks of D bytes. While C is away, clients store more than D/2 bytes of random tuples, and take none.

1. A and B must confirm those writes, since they are a majority and the tuples fit.
2. Call the files that the fault destroys the store, and all others the log. If the store holds the tuples, the log has under D/2 bytes on each node, so neither log can hold them all.
3. The two logs could share them. But the same holds for both together once the tuples take over 2D/3.

So past that point nothing that is left has the tuples, whatever the program. It could only refuse the writes, which takes a third of every disk from users whenever a node is down.
The five promises cover the loss of a minority of replicas, and this is the loss of a majority.

## What was closed

A node kept no snapshot at all unless its whole store fitted, although in a larger cluster only some of its shards have the member that lags. It now counts only those, and keeps as many as fit, smallest first
(`consensus/kept_room.go`, `TestAShardKeepsItsSnapshotAlthoughTheWholeStoreWouldNotFit`).

It also needed room for tuples that the member already had. The first case had a third of a 300 MiB disk stored before the node left, and nothing after it but tuples that were taken again.
If whole snapshots do not fit, a kept one is now **partial**: a block from before a base that all members have reached becomes a list of its live tuples, which the receiver takes from its own checkpoint
(`consensus/kept_base.go`, `store/snapshot_partial.go`, `TestAKeptSnapshotNeedsRoomOnlyForWhatTheLaggingStoreLacks`). That case then kept 1 MiB in place of 96, and passed.
Its writes beside the dead node took 7.3, 7.1 and 7.1 s, against 7.0, 7.0 and 7.8 s before. The bounds on room and on work are the old ones, so no write is refused sooner.
With small thresholds every kept snapshot is partial, and 12 seeds of the simulation's "the only sound store lags" passed so, with an absence of ten times `--log-size`.

| Option | Outcome |
|---|---|
| Hard links to the store's tables | They would pass the case, which deletes the folder, but they are no second copy of damaged bytes. Not built. |
| Use all free room, and give it back on demand | A renewal needs room for two, which that case did not have. A compaction or a burst of writes could also come sooner than the deletion. Not built. |
| Leave out keys that have not changed | Replicas cut their blocks differently, so the receiver has other keys. Only a tuple's bag and number are the same everywhere. |
| Call a tuple old if its number is below the shard's count at the base | Wrong: a bag's numbers run on from its own tail. A base therefore notes the tail of each bag that grows, in 8,192 buckets. |

I had written that this needs a store that knows which keys changed after any index. It needs only one moment, since tuples never change.

## What lies between the product and the argument

The case now stores 810 MiB of random tuples after C has left, on disks of 1,200 MiB, which the argument covers. With `MIB=150` it passes, and with `MIB=220` it fails.
So from about a sixth to two thirds of a disk, a fix could exist and is not built. The repair also fails below that in the other rows of this table.

| No snapshot bridges the gap if | What would help | Why it is not built |
|---|---|---|
| What is new takes over a quarter of the free disk. Records, and bags of under 2 KiB, always count as new. A shard that has once run out of room makes no further partial one | Use all of the disk, renew in place, and share the tuples between the two logs | The log takes a quarter, and the store needs the rest for its compactions and for users' writes. |
| The shards that lag are over four times the log's bound, as on a disk that is half full, or writes use up the log before one is whole | Slow the writes | Even a partial snapshot reads its whole shard. One dead node would slow the campaign, for the sake of two further faults. |
| Whole ones do not fit, and both nodes have restarted, or got their replicas from snapshots, since C left. The last file serves until the log has passed it | Save the base with each checkpoint | It is only in memory. |
| The snapshot is partial, and C runs release 0.3, has gone back to before the base, or has no room for the shard twice | Only a whole snapshot | C refuses and deletes nothing, so the repair goes on once it is upgraded or has room. |

## An independent try at refuting the argument

It stands for stores that are destroyed whole, with new tuples over two thirds of a disk.

| Try | Outcome |
|---|---|
| Parity in the two logs | Step 3 already counts their sum, and random tuples do not compress. |
| Room on other nodes | That is `--rebuild-after`. The argument needs a cluster with no spare node. |
| Merge two stores that are damaged in different places | The argument does not cover this likelier fault, and it needs no room beforehand. Both stores would be brought to one index from the logs, and then supply the key ranges that they can read. But a store with a hole cannot apply its log, so the replicas would first have to take their checkpoints at the same indexes. Not built. |
