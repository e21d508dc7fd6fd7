# 8. One damaged job block makes a node panic at every start

**Found by** the reviewer of storage, who wrote none of it.

**How it showed.** After one flipped bit in a job's block, the node panicked in `trimOutbox` while it replayed its log, at five starts in a row. It never got to mark its store as damaged.

**Cause.** A failed read looks like a missing tuple, and the store's failure was looked at only at the end of a turn. Commands went on meanwhile, on state that was false.
A leader could even have logged a decision that rested on it.

**Fix.** Once the store has failed, no further command or entry is applied, nothing is proposed, and no write of the log or checkpoint starts. The command whose read failed still runs to its end,
and may panic. So the loop takes a panic after the node has failed for that failure, and ends in the usual way, which marks the store. Any other panic still ends the process.

**Tests.** `machine.TestNoCommandRunsAfterAFailedRead`, `consensus.TestNothingIsLoggedAfterAFailedRead` and `TestNothingIsAppliedAfterAFailedRead`, and `server.TestOnlyAPanicAfterTheNodeHasFailedEndsTheLoopInOrder`.

**Cost.** One atomic load for each command, entry and proposal.
