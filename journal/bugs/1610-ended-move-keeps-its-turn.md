# 1610. A move that has ended keeps its turn at a shard that was slow

- **Found by.** A trace of the fault check. It is one cause of bug 171.
- **How it showed.** After a fault, a move to another priority waited up to 3 s for its turn, though it had no rival.
- **Cause.** The move before it had passed over shard 0, which was silent for a second, and lined up at the next. Shard 0 then listed it too, but was never told of its end.
- **Fix.** The end also goes to the shards that were passed over. A turn that is granted late, after its move has gone, is given back.
- **Limit.** If a move's gateway dies, or the move ends at another gateway, a turn may still have to lapse.
- **Tests.** `gateway/moveturns_test.go`.

The moves' turns were replaced by [steps](../requests/steps-of-moves.md).
