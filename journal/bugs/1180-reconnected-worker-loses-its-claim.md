# 1180. A connected worker loses its claim in a disk stall

- **Found by.** A tester of the core.
- **How it showed.** One reconnect during a stall of 16 s cost a job its claim and a try.
- **Cause.** Leases ran on while the renewal or the report of a new connection waited behind the log.
- **Fix.** A log that has applied nothing for half a second counts as a pause of its leader.
- **Test.** `leader.TestTheTimeInWhichALeaderCannotCommitIsNotTheClaims`.
- **Cost.** A dead worker's job comes back later by the length of the stall.
- **Measured.** With every sync taking 2 s, a lease of 5 s lasted 22 to 24 s, against 8 s before.
