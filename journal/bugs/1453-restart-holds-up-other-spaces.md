# 1453. A restarted node holds up every space for four seconds

- **Found by.** A tester of announced results.
- **How it showed.** After an orderly restart beside a worker of scripts, an `rd` in another space timed out.
- **Cause.** The folder's mark did not say what had been announced. Nor was a withdrawal passed on while a member was down, so the other nodes kept its announcement for four seconds.
- **Fix.** The mark has the spaces, names and types, and is written again before a new one is confirmed. A withdrawal goes to the members that are up.
- **Test.** `TestARestartedNodeHoldsUpOnlyTheKindsOfTupleThatWereAnnounced` and `TestAWithdrawalIsPassedOnWhileAMemberIsDown`.
- **Limit.** The requests that [wait a second anyway](1452-strangers-wait-for-results.md) wait up to four at that node.
