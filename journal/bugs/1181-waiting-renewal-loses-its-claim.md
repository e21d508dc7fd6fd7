# 1181. A renewal succeeds, and its claim is lost

- **Found by.** A tester of the core.
- **How it showed.** After a stall of 16 s, `renew` succeeded and the next `finish` got `claim_lost`.
- **Cause.** Leases ran on while the renewal or the report of a new connection waited behind the log.
- **Fix.** A log that has applied nothing for half a second counts as a pause of its leader.
- **Test.** `leader.TestTheTimeInWhichALeaderCannotCommitIsNotTheClaims`.
- **Cost.** A dead worker's job comes back later by the length of the stall.
