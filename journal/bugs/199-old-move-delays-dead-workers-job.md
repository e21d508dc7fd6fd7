# 199. After a node's pause, a dead worker's job took six leases to come back

- **Found by** the tester of recorded requests.
- **How it showed.** After four pauses, up to 16 of 60 jobs came back six leases after their workers died, although none had moved for ten leases.
- **Cause.** A gateway that was paused reports its old connections once more. The leader then told the worker's new gateway of a takeover, which that remembered for good, so it never called the worker dead.
- **Fix.** The gateway forgets the takeover once the worker speaks on an open connection, over a second after a leader last told of it. A leader's mere silence proves nothing, since a new one does not know a gateway that has died.
- **Tests.** `TestAWorkerThatSpeaksAfterASupposedTakeoverIsCalledDeadWhenItDies` in `gateway`.
- **Cost.** Eight bytes for each claim at its gateway.
- **What is left.** A worker that sends not even a ping between the supposed takeover and its death still keeps its job for six leases.
