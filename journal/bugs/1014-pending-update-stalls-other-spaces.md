# 1014. A pending update stalls other spaces

- **Found by.** The reviewer of the servers' design, and the tester of overload.
- **How it showed.** With a part of a wide bag down, one finish's update stopped another space's groups between two healthy shards. Timed-out updates closed a healthy shard to everyone.
- **Cause.** The home confirmed no delivery behind a pending update. And the link assumed that a `Close` is always answered soon, so its round never ended and parked calls filled the window.
- **Fix.** The home confirms a delivery once it is stored, and lists the [running messages](../wide/running-messages.md). A `Close` that waits gets a stall notice, and an `Undo` may park.
- **Test.** `TestAPendingUpdateHoldsUpOnlyItsOwnFinish`, `TestACancelThatWaitsForAPartLeavesItsWindow`, `TestAnUndoThatWaitsKeepsNoParkedCallInTheWindow` and `models/running.pml`.
