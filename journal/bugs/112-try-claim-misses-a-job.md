# 112. `FinishAndTryClaim` said that no job was free while one waited

**Found by** a tester who followed others' leads in the clients.

**How it showed.** 5% of calls returned no job while a waiting one was being updated.

**Cause.** The job that the leader picked was replaced before the finish was applied, and the library took the empty answer for an empty bag.

**Fix.** After an empty answer, the library probes, and claims for as long as it sees a match. A mark in the answer would not do, since the single attempt that follows a hint can miss in the same way.

**Tests.** `TestFinishAndTryClaimFindsAJobThatWasJustUpdated`.

**Cost.** One probe when the call finds nothing. `Work` does not use it.
