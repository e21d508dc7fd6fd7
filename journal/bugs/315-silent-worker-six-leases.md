# 315. A worker that went into native code after a move kept its job for six leases when it died

**Found by** the tester of the core.

**How it showed.** After a cut and one more election, 13 to 35 of 100 jobs came back after 6 s with a lease of 1 s.

**Cause.** The old gateway's stale report looked like a takeover, and the new gateway forgot that only when the worker spoke. The old one's later word that its connection had ended was only in the leader's memory.

**Fix.** A leader that has that word, and knows of only one gateway that still has the worker, tells that gateway so in its answer (`Stayed`). The gateway then draws the conclusion that this leader would, also under later ones.

**Tests.** `gateway.TestASilentWorkerIsCalledDeadOnceALeaderHasTakenBackItsTakeover` and `leader.TestATakeoverIsTakenBackOnlyOnceTheOtherGatewayHasCalledTheWorkerDead`.

**Cost.** Eight bytes in each answer for such a claim. Earlier releases ignore the field. If the old gateway dies before it has taken its report back, it may have been the true one, and the six leases of a lost gateway apply.
