# 845. Two logs' shares of a chain left a gap

- **How it showed.** `TestTwoLogsShareTheSnapshotsThatFitInNeither` failed once in 25 starved runs. Two lost stores were then not repaired, although their logs had room for it.
- **How it was found.** 36 more runs passed. A sweep of the room from 5,800 to 6,850 KiB showed the newer share collapse to one snapshot in 2 of 16 sizes, and a gap in one.
- **Cause.** A chain that had dropped its start began anew whenever one snapshot of everything seemed to fit. Just after the first drop it can, by a hair, and Pebble's estimate decided. The next tuples then pushed that one snapshot out whole, which was more than the other replica had kept.
- **Fix.** It begins anew only if a third of the room then stays free, the margin that an outdated chain already had. What it may later drop at once is then at most two thirds of its room.
- **Left.** If the other replica has less than two thirds of that room, and this one's room grew meanwhile, a gap can still open. That is beyond the amount that [bug 242](../open/242-no-room-for-a-kept-snapshot.md) advises.
- **Test.** `TestAChainThatHasLostItsStartDoesNotStartAnewInRoomThatItSoonOutgrows` failed 3 of 3 runs before the fix.
