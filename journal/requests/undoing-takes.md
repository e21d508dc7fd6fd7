# Undoing a take that nobody received

Every take must end in one of three ways: its caller has the tuples, they are in the space, or the caller has an error with which to get them.
Each client used to write an abandoned take back with a plain `out`. That could be refused for a full disk, a full queue or a tuple's size, needed
the reply to arrive first, died with the client, and also ran for a `cancel` and for tuples that had been delivered.

## The design

- A take keeps its slot until its caller has the tuples, so its shard still has them in the slot's record.
- The undo is the slot's **next** request, with the take's stamp. One entry stores the recorded tuples and replaces the record. So it runs once, shuts out late
  copies of the take, and adds no bytes to the shard. It is sent whether or not the take has been answered.
- A gateway carries an undo on after its client has left.
- The error has an ID that encodes the undo. A take with that ID makes the undo first, and is then an ordinary named take.

## What was rejected

These were weighed on paper, and none was built.

| Option | Why not |
|---|---|
| An `out` that is never refused | It still needs the tuples to reach the client, and is a way around every limit. |
| Repeating the take with a flag, under the same number | The take's reply and the undo's could not be told apart. |
| An ID that repeats the take with `cancel`, to fetch its tuples | It races with the client's own undo, which may be on its way: the tuples would be both fetched and put back. Undoing is the only step that is safe to repeat from two places. |
| A name for every take | An open one then depends on its home shard, and each leaves a record for good. |
| In Python, a line that says that the caller has the tuples | An interrupt can come after any line. The slot is freed when the call is garbage. |

## A wrong guess

The first ID held the number that the client had chosen. A node with tokens maps that to another, so the ID would have undone nothing there. The welcome now tells the client the mapped one.

## Checks

In 60 seeds of the simulation, undos put back 3,033 tuples, before and after the take's reply and from two clients at once. Three planted bugs are caught there.

## What remains

A caller without an ID that is killed between the commit and the delivery loses its tuples, since no shard can tell a lost reply from a received one.
