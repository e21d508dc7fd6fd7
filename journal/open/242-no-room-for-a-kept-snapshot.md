# 242. Two stores are lost while the third lags, and no snapshot was kept for it

One node of three is away while the others confirm more than their logs keep. Then both their stores are destroyed. The logs are sound, but do not reach back to the third store.
[Kept snapshots](../storage/damage.md#a-sound-store-behind-the-kept-log) bridge that gap if there is room and time for them. Otherwise the shard stops, with no wrong answer, until `shardline recover` gives up what the third store lacks.

**What to avoid.** Bring a node back, or replace it, before the tuples stored since it left take a quarter of the room that the others then had beyond twice their reserve.

## Why no fix exists

Take disks of D bytes. While C is away, clients store more than D/2 bytes of random tuples, and take none.

1. A and B must confirm those writes, since they are a majority and the tuples fit.
2. Call the files that the fault destroys the store, and all others the log. If the store holds the tuples, the log has under D/2 bytes on each node, so neither log can hold them all.
3. The two logs could share them. But the same holds for both together once the tuples take over 2D/3.

So past that point nothing that is left has the tuples, whatever the program. It could only refuse the writes, which takes a third of every disk from users whenever a node is down.
The five promises cover the loss of a minority of replicas, and this is the loss of a majority.

## What was closed

At first a node kept one whole snapshot of each shard, if its whole store fitted in a quarter of its free disk. Three steps followed.

| Step | The case, on disks of 1,200 MiB |
|---|---|
| **Partial snapshots.** A block from before a base that all members have reached becomes a list of its live tuples, which the receiver takes from its own checkpoint (`store/snapshot_partial.go`). | Old tuples need no room. 150 MiB of new ones pass, and 220 fail. |
| **A chain.** Each snapshot leaves out the tuples of the one before, so a renewal needs no room for two. The chain may take all that the store can spare, and that room counts as free when a node decides whether to refuse writes (`consensus/kept_draft.go`). | Not run alone |
| **Sharing.** When the chain no longer fits, one replica drops its newest snapshots, and the other its oldest. They lead in turn, and each sends what it has (`consensus/kept_room.go`). | 360 MiB pass, and 400 fail. On disks of 3,000 MiB, 1,400 are repaired, though in 34 s where the case waits 25. |

The first base is now saved in each checkpoint's header, so it survives a restart and travels with a snapshot. A later one needs no state: it is the tails of the bags in the file before.
The old blocks of a bag that has lost tuples only at its head are not read, and no shard is passed over for its size. A chain starts anew once a third of it is outdated.
Whole snapshots are still kept where they are cheap, since they serve any receiver.

`consensus/kept_draft_test.go` tests this. Twelve seeds of the simulation's "the only sound store lags" passed with an absence of ten times `--log-size`, with and without small thresholds.

| Option | Outcome |
|---|---|
| Hard links to the store's tables | They would pass the case, which deletes the folder, but they are no second copy of damaged bytes. Not built. |
| Keep the log for as long as the disk has room | Tuples that are put and taken would fill it. Not built. |
| Merge the chain as it is sent | The receiver would write its shard once, where it now does so for each snapshot. But two logs could not share a chain. Not built. |
| Leave out keys that have not changed | Replicas cut their blocks differently, so the receiver has other keys. Only a tuple's bag and number are the same everywhere. |
| Call a tuple old if its number is below the shard's count at the base | Wrong: a bag's numbers run on from its own tail. A base therefore notes the tail of each bag that grows, in 8,192 buckets. |

I had written that this needs a store that knows which keys changed after any index. It needs only one moment, since tuples never change.
I had also assumed that a snapshot is no larger than its store. Pebble compresses records, so partial snapshots now do too.

## What lies between the product and the argument

Let each disk have F bytes free when C leaves, and N bytes of random tuples be stored. If a program leaves R bytes of each disk to other uses, the two log folders hold at most 2(F − R − N).
That must be at least N, so **no program gets past N = 2(F − R)/3.** The product's R is one and a half reserves, the ballast, and the part of the log that repeats the chain. That is about 500 MiB in the case,
which gives 470, and at most about 4 GiB on any disk. Each replica also drops whole snapshots, of up to an eighth of the disk that was free when they were written. The least that was seen to fail is `MIB=400`.

The rows below are open by choice. Only their costs are argued.

| No chain bridges the gap if | What any fix costs | What is lost |
|---|---|---|
| N lies between the product's limit and 2F/3 | Smaller snapshots would gain a part, and the receiver would write its shard once more for each. By the bound, the rest must come out of R. A take or a compaction on a full disk would then wait for a deletion, or the log would be too short for a member that lags briefly. | What C lacks |
| Records and bags of under 2 KiB do not fit in the spare room. Every snapshot repeats them. | To leave one out, a snapshot must name it or name what was deleted. The first saves little of so small a bag. The second needs a saved list of all keys deleted since the base, which every take would feed while a member lags. | What C lacks |
| The stores are lost while a snapshot is being written, and the log has passed the last one. That needs writes that use up half of the log meanwhile, or a chain that starts anew with no room beside the old. The gap closes when the snapshot is whole. | In the first case, the entries since the last snapshot exceed the log's bound. So a fix breaks that documented bound, slows the writes, or only moves the limit by writing faster. The second needs snapshots that are rewritten in place. | What C lacks |
| The snapshots are partial, and C's disk has also gone back to before the base | The argument above, with N as the whole store, since C may go back to any time. | What C lacks |
| The snapshots are partial, and C runs release 0.3 or has no room for one shard twice | A change to 0.3, or an install that destroys the only sound store as it goes. | Nothing. C refuses and deletes nothing, and the repair goes on once it is upgraded or has room. |

## An independent try at refuting the argument

It stands for stores that are destroyed whole, with new tuples over two thirds of a disk.

| Try | Outcome |
|---|---|
| Parity in the two logs | Step 3 already counts their sum, and random tuples do not compress. |
| Room on other nodes | That is `--rebuild-after`. The argument needs a cluster with no spare node. |
| Merge two stores that are damaged in different places | The argument does not cover this likelier fault, and it needs no room beforehand. Both stores would be brought to one index from the logs, and then supply the key ranges that they can read. But a store with a hole cannot apply its log, so the replicas would first have to take their checkpoints at the same indexes. It was [built in another way](#two-stores-that-are-damaged-in-different-places). |

## A second try, after chains and sharing

The bound on N stands. Three things beside it did not.

- **The advice was wrong for a disk that is partly full.** It allowed a quarter of F, which is over the product's limit whenever F is under 1.6 R.
  With another file taking 600 of the case's 1,200 MiB, 110 MiB were not repaired, and 30 were. The advice now leaves out two reserves. It was not tried with a large `--log-size`, which adds to R.
- **Sharing could leave a gap.** That is fixed, as [bug 845](../bugs/845-shared-chain-has-a-gap.md).
- **The case showed a loss that a program could avoid,** and once passed. Its 400 MiB were near the product's limit, and under both 470 and 800. It now stores 810 MiB, where no fix exists. A second case, among the long ones, keeps the 400 MiB.

## Two stores that are damaged in different places

These now repair each other, whatever the third has (`store/mend.go`, `consensus/remnants.go`). The wrong guess above was that both must reach one index.
Tuples never change or return, so of any two checkpoints, the earlier has all that the later has among the numbers that both have given out. A bag's record says how many are live. If the other store has just as many in the holes as are missing, they are the same ones.
So a replica copies its own checkpoint out of the store that it set aside, asks one peer for the holes, checks the count, and installs the result as a snapshot. Its own log goes on from there.

`TestAMendedCheckpointIsExactOrRefused` compares random histories at unequal indexes, and `TestStoresThatAreDamagedInDifferentPlacesRepairEachOther` runs a cluster. `models/mend.pml` checks the argument by counting. No rule of voting or installing changes.
On real nodes, with the third dead and one bit flipped in each of the others, none of 2,571 tuples could be read before, and all can now.

| It still needs the third store if | Why |
|---|---|
| Both stores are damaged outside their blocks of tuples: in bags' records, other records or the pieces of large values | Those change or are deleted with no count to check, so they can be taken only from a checkpoint at the same index. That was not built. |
| Both have lost the same tuple | Nobody else has it. |
| Between the two checkpoints, tuples were stored in or taken from the middle of both stores' holes | The counts then differ. The log has the difference, but only a whole state can apply it. |
| Neither disk has room for one more copy of the shard | The damaged store is the only copy until the new one is whole. |

`status` and `shardline_unbridged_replicas` now say when a node's log and snapshots no longer reach back to an absent member. Each node speaks for itself, so the warning begins while two shared chains may still bridge the gap.
Both cases destroy the stores whole, and so are unchanged.
