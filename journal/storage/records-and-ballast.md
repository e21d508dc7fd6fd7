# Records are growth, and a reserve must be held

[A full disk refuses growth](a-full-disk.md), but that left two holes. Only tuples counted as growth, and the reserve was only a number, which another program could take.

## Records

Every request leaves a record, and a name's stays for good with its answer. The leader now counts what it lets into a full disk, in one place (`leader/record_room.go`).

| Record | Rule | Why |
|---|---|---|
| A named update's | 4 MiB below the reserve, none in the last 32 MiB | It is pure growth. The allowance is some 30,000 counters' adds. |
| A named take's, with or without tuples | 4 MiB in the last 32 MiB, until acknowledged | It only takes the place of its tuples. |
| A drain's next take | Always | It frees room, and the drain's later takes wait for it. |
| A slot's large answer | Freed by the slot's next request, a close, or the end of its space | It may be a won take's only copy, so a full disk must not shorten its life. |

A plain `in` has no name from version 3 on, so it is never refused for room. Every refusal is logged. A refusal of an open take's first attempt was at first answered at once, but a replaced leader could then have refused the retry of a take that had won.

A leader goes by the fullest live voter also for the last 32 MiB. Before, a follower with a smaller disk went on to 0 bytes, and then never applied the drop that would have freed it.
The price is that one such disk holds back named takes on its shards, where it already stops new tuples. It also held back due tuples at first, which [stopped every retry](../bugs/364-one-full-disk-stops-retries.md). They now [keep pace with takes](../bugs/391-delays-stop-on-a-full-disk.md).

| Rejected on paper | Why |
|---|---|
| Refusing every named update below the reserve | A counter with IDs would stop at once, for 100 bytes. |
| A larger bound for takes | Any bound is reached by takes that nobody acknowledges. |
| A flag on a drain's take | It changes the protocol and the log, and leaves out drains of earlier releases. |
| Scanning spilled records when a space is dropped | It reads gigabytes in one entry. A store space for each generation and user's space needs one range deletion. |
| Refusing growth while a snapshot does not fit | The node's other replicas may have plenty of room, and the shard has its majority. |

## Ballast

A ballast at all times had been rejected, since every node of every test would write it. Allocating its blocks costs next to nothing, and only a file system that gives none for that gets real bytes.
A fixed size would not do: a backup needs a checkpoint of all that is unsaved, which may be hundreds of megabytes. So the ballast follows that size, in pieces of 8 MiB.

The ballast is also the reserve under a quota that the node cannot read. A write that is refused while the disk claims to have room gives the ballast back, and the disk counts as full
until the ballast can be laid again with 32 MiB to spare. That is tried every 5 s. Without this memory, new tuples would take what was given back as soon as one checkpoint had worked.

## Wrong guesses

Telling the leader was not enough for a follower. On a disk of 300 MiB, named claims of one job of 400 KB went on for the 2 s that a dip is waited out. The disk fell to 4,096 bytes,
and even the checkpoint that dropped the space did not fit. So a checkpoint now leaves up to 2 MiB to smaller ones, and a disk that is lower than compactions take it is reported at once.
That did not help, since the room was held by [a deleted table that was still open](../bugs/344-a-failed-table-keeps-its-room.md). With that mended, writes resumed within 12 s of `space empty` in 3 of 3 runs.

The first start on a full disk spent the ballast, and a second failed once the other program had taken the rest again. A node now keeps a quarter of what it has left.

## What remains

- A program that goes on filling the disk takes what the node gives back, too.
- Takes with IDs that remove nothing for good, such as polls, and claims that are released, can still use the reserve down to its last 32 MiB.
- A client that is killed leaves its last large answers for a day, unless their space is emptied.
- The unreadable quota has been tested only with a file system that imitates one.
