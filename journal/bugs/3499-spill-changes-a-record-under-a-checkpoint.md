# A spill changed a request's record while a checkpoint encoded it

**Found by** a developer, with the race detector and small thresholds, while checking [followers that apply off the loop](../speed/followers-off-the-loop.md). It is older than that change.

**How it showed.** Only as a race: `Spill` wrote a record's tuples while a checkpoint's work read them. A checkpoint could so have saved a large take's answer with the address of one form and the length of the other, and a retry after a restart would have got that. No such answer was seen.

**The cause.** A checkpoint encodes records off the loop, since a saved record is replaced and never changed. But a spill and an undo turned a record's column blocks into rows in place.

**The fix.** Both work on a copy (`inRows` in `machine/requests/hauls.go`).

**The test.** `TestASpillLeavesTheRecordsOfACheckpointAsTheyAre` fails without the fix. The race check now has a workload with small thresholds.
