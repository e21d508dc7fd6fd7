# 3325. `FinishAndClaim` in a handler misses its slot's earlier results

The tester of the clients found that the reads of such a claim missed the slot's last result in most jobs.

**Cause.** The request went straight to the session, and did not wait for the finishes that the loop stores in the background.

**Fix.** It first waits as a claim does.

**Test.** `TestFinishAndClaimFindsTheSlotsEarlierResults`.
