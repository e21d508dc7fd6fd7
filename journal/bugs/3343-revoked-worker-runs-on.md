# 3343. A worker whose token is revoked runs its jobs on in silence

The tester of the operator's tools found a worker that had said nothing, and still ran its program, 110 s after its token was revoked.

**Cause.** The session had ended, but a loop learned of that only from a request, and one whose slots are all busy makes none.

**Fix.** The session tells the loop, which stops its jobs and ends with the session's error.

**Test.** `TestABusyWorkerEndsWhenItsTokenIsRevoked`.
