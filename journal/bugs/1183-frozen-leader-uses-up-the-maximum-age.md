# 1183. A frozen cluster uses up maximum ages

- **Found by.** A tester of the core.
- **How it showed.** Jobs with a time limit lost a try to a freeze of the servers.
- **Cause.** A leader's pause moved the end of a lease, but not the start of a claim's age.
- **Fix.** It moves both.
- **Test.** `leader.TestTheTimeInWhichALeaderCannotCommitIsNotTheClaims`.
