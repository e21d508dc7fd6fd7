# 242. Two stores are lost while the third lags, and no snapshot was kept for it

One node of three is away while the others confirm more than their logs keep. Then both their stores are destroyed. The logs are sound, but do not reach back to the third store.
[Kept snapshots](../damage.md#a-sound-store-behind-the-kept-log) bridge that gap if there is room and time for them. Otherwise the shard stops, with no wrong answer, until `shardline recover` gives up what the third store lacks.

**What to avoid.** Do not leave a node down for long while the others' disks are over a fifth full: bring it back or replace it.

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

## What the argument does not cover

The product gives up earlier than it must. These would each narrow the bug, and none would end it.

| It keeps no snapshot if | What would help | Why it is not built |
|---|---|---|
| The shard is large, but little of it has changed since C left | A snapshot of only the difference | It needs a second format of snapshots, and a store that knows which keys changed after any index. |
| The snapshots would take over a quarter of the free disk | Use all of it | A renewal needs room for two, the log takes a quarter, and the store needs the rest for its compactions. |
| They are over four times the log's bound, or writes use up the log before one is whole | Slow the writes | One dead node would then slow the campaign, for the sake of two further faults. |

The case shows the first two rows. With `LATE=1` it stores its tuples after C has left, so that no difference would help.

## An independent try at refuting the argument

It stands for stores that are destroyed whole, with new tuples over two thirds of a disk. The case has about a third, so it stands on cost and not on that proof.

| Try | Outcome |
|---|---|
| Parity in the two logs | Step 3 already counts their sum, and random tuples do not compress. |
| Room on other nodes | That is `--rebuild-after`. The argument needs a cluster with no spare node. |
| Merge two stores that are damaged in different places | The argument does not cover this likelier fault, and it needs no room beforehand. Both stores would be brought to one index from the logs, and then supply the key ranges that they can read. But a store with a hole cannot apply its log, so the replicas would first have to take their checkpoints at the same indexes. Not built. |

The line on what to avoid has some slack: the case passes on disks of 650 MiB, where the store takes 18%, and the store and the log 34%.
